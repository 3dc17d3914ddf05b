"""Validate an ONNX file and run it with ONNX Runtime.

Usage: run_model.py MODEL < inputs.json > outputs.json

Both JSON documents map a tensor's name to its values in row-major order.
"""

import json
import sys

import numpy as np
import onnx
import onnxruntime  # type: ignore[import-untyped]


def run_model(path: str, inputs: dict[str, list[float]]) -> dict[str, list[float]]:
    """Return every output of the model at path for a batch of flattened inputs."""
    onnx.checker.check_model(path, full_check=True)
    session = onnxruntime.InferenceSession(path, providers=["CPUExecutionProvider"])
    tensors = {
        declared.name: np.array(inputs[declared.name], dtype=np.float32).reshape(
            -1, *declared.shape[1:]
        )
        for declared in session.get_inputs()
    }
    names = [declared.name for declared in session.get_outputs()]
    return {
        name: tensor.ravel().tolist()
        for name, tensor in zip(names, session.run(names, tensors), strict=True)
    }


if __name__ == "__main__":
    json.dump(run_model(sys.argv[1], json.load(sys.stdin)), sys.stdout)
