"""Validate an ONNX file and run it with ONNX Runtime.

Usage: run_model.py MODEL < inputs.json > outputs.json

Both JSON documents map a tensor's name to its values. Inputs are nested, and outputs are in row-major order.
"""

import json
import sys

import numpy as np
import onnx
import onnxruntime  # type: ignore[import-untyped]


def run_model(path: str, inputs: dict[str, object]) -> dict[str, list[float]]:
    """Return every output of the model at path for a batch of inputs."""
    onnx.checker.check_model(path, full_check=True)
    session = onnxruntime.InferenceSession(path, providers=["CPUExecutionProvider"])
    tensors = {
        name: np.array(values, dtype=np.float32) for name, values in inputs.items()
    }
    names = [declared.name for declared in session.get_outputs()]
    return {
        name: tensor.ravel().tolist()
        for name, tensor in zip(names, session.run(names, tensors), strict=True)
    }


if __name__ == "__main__":
    json.dump(run_model(sys.argv[1], json.load(sys.stdin)), sys.stdout)
