"""A learner for `meter --learner`: it forecasts each hour from the same hour of the seven days before.

The model is named "weekly" and has 8 weights: one for each of those days, and a constant.
"""

import json
import math
import sys
from typing import TypedDict

HOURS_PER_DAY = 24
LAG_COUNT = 7
# The noise is the same for a small gradient, so this factor makes most gradients reach the norm to which the meter clips.
GRADIENT_SCALE = 10.0

# The inputs of one hour, and its load.
Sample = tuple[list[float], float]


class Response(TypedDict):
    """A home's private contribution to one round."""

    slot_index: int
    gradient: list[float]
    loss: float


def list_samples(kwh: list[float | None]) -> list[Sample]:
    """Return the hours that have a reading on all eight days, in units of the home's mean load."""
    known = [abs(value) for value in kwh if value is not None]
    scale = max(sum(known) / max(len(known), 1), 0.01)
    samples = []
    for index in range(LAG_COUNT * HOURS_PER_DAY, len(kwh)):
        days = kwh[index - LAG_COUNT * HOURS_PER_DAY : index + 1 : HOURS_PER_DAY]
        loads = [value / scale for value in days if value is not None]
        if len(loads) == len(days):
            samples.append(([*loads[:-1], 1.0], loads[-1]))
    return samples


def compute_errors(weights: list[float], samples: list[Sample]) -> list[float]:
    """Return each sample's forecast minus its load."""
    return [
        sum(weight * value for weight, value in zip(weights, inputs, strict=True))
        - load
        for inputs, load in samples
    ]


def compute_response(models: list[list[float]], samples: list[Sample]) -> Response:
    """Select the model with the lowest mean absolute error, and return the gradient of that error."""
    errors = [compute_errors(weights, samples) for weights in models]
    losses = [sum(map(abs, model_errors)) / len(samples) for model_errors in errors]
    slot_index = losses.index(min(losses))
    gradient = [0.0] * (LAG_COUNT + 1)
    for error, (inputs, _) in zip(errors[slot_index], samples, strict=True):
        factor = math.copysign(GRADIENT_SCALE / len(samples), error)
        gradient = [
            total + factor * value
            for total, value in zip(gradient, inputs, strict=True)
        ]
    return {"slot_index": slot_index, "gradient": gradient, "loss": losses[slot_index]}


def serve_request() -> None:
    """Answer one round. After an exit without a response, the meter uploads zeros and reports the message."""
    request = json.load(sys.stdin)
    if request["spec"]["name"] != "weekly":
        sys.exit(f"the task's model is {request['spec']['name']}, expected weekly")
    samples = list_samples(request["readings"]["kwh"][-120 * HOURS_PER_DAY :])
    if not samples:
        sys.exit("no hour has a reading on eight consecutive days")
    json.dump(compute_response(request["models"], samples), sys.stdout)


if __name__ == "__main__":
    serve_request()
