"""Measures a daily round that sums the meters' own forecasts, which lost to yearly load profiles.

Encryption and quantization are not simulated: each slot's sum and count get Gaussian noise with the multiplier
and the release threshold of `blindcohort plan`. Load arrays end in the axes (day, hour).
"""

import argparse
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[np.floating[Any]]

GROUP_NAMES = [
    "standard",
    "heat_pump",
    "solar",
    "vehicle",
    "night_shift",
    "storage",
    "battery",
    "holiday",
]
ENROLLED_COUNT, ONLINE_COUNT, BATCH_SIZE = 300_000, 40_000, 2_000
YEAR_DAY_COUNT = 365
DAY_COUNT = 2 * YEAR_DAY_COUNT  # homes fit the first year, and are scored on the second
FIRST_WEEKDAY = 2  # 2025-01-01 is a Wednesday
CLIP_FACTORS = [
    0.5,
    1.0,
    2.0,
    4.0,
]  # root mean square, times the fleet's mean load per home
DCT_MATRIX = np.cos(
    np.pi * np.outer(np.arange(24), np.arange(24) + 0.5) / 24
) / np.sqrt(12)
DCT_MATRIX[0] /= np.sqrt(2)


@dataclass(frozen=True)
class Plan:
    noise_multiplier: float
    release_threshold: int


# By epsilon per year, from `plan --fleet-size 300000 --online-count 40000 --max-participations 49` at commit 7ec67bb.
PLANS = {1: Plan(84.34, 1376), 4: Plan(23.20, 526)}


@dataclass(frozen=True)
class Fleet:
    exporter_path: Path
    seed: int

    def export_rows(
        self, mode: str, row_count: int, first_id: int = 0, home_count: int = 0
    ) -> Array:
        flags = {
            "mode": mode,
            "seed": self.seed,
            "first-id": first_id,
            "home-count": home_count,
            "day-count": DAY_COUNT,
        }
        command = [
            str(self.exporter_path),
            *(f"-{name}={value}" for name, value in flags.items()),
        ]
        return np.frombuffer(
            subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout, "<f4"
        ).reshape(row_count, -1)


def build_basis(temperature: Array, irradiance: Array) -> Array:
    """Returns regressors (hour, day, regressor) that are orthonormal in the mean over the first year."""
    day = np.arange(DAY_COUNT)
    weekday, phase = (
        (day + FIRST_WEEKDAY) % 7,
        2 * np.pi * (day % YEAR_DAY_COUNT + 1) / 365.25,
    )
    previous = np.concatenate([temperature[:1], temperature[:-1]])
    degree_days = [
        np.maximum(0, degrees) / 10
        for degrees in (
            15 - temperature,
            15 - previous,
            5 - temperature,
            temperature - 18,
        )
    ]
    seasons = [np.cos(phase), np.sin(phase), np.cos(2 * phase), np.sin(2 * phase)]
    columns: list[npt.NDArray[Any]] = [
        np.ones(DAY_COUNT),
        *degree_days,
        irradiance,
        weekday >= 5,
        weekday == 6,
        *seasons,
    ]
    regressors = np.stack(
        [np.broadcast_to(column.T, (24, DAY_COUNT)) for column in columns], axis=-1
    )
    training = regressors[:, :YEAR_DAY_COUNT]
    # The diagonal term maps degenerate columns, such as irradiance at night, to zero.
    gram = training.mT @ training / YEAR_DAY_COUNT + 1e-4 * np.eye(len(columns))
    return np.asarray(
        regressors @ np.linalg.inv(np.linalg.cholesky(gram)).mT, np.float32
    )


def compute_trailing_mean(load: Array, day_count: int) -> Array:
    """Returns the mean of the day_count days before each day, with zeros before day 0."""
    total = np.zeros_like(load)
    for lag in range(1, day_count + 1):
        total[..., lag:, :] += load[..., :-lag, :]
    return total / day_count


def forecast_homes(load: Array, basis: Array) -> Array:
    """Regresses each home on basis, and adds its recent residuals. The result substitutes for the meter's neural network."""
    coefficients = (
        np.ascontiguousarray(load[:, :YEAR_DAY_COUNT].transpose(2, 0, 1))
        @ basis[:, :YEAR_DAY_COUNT]
        / YEAR_DAY_COUNT
    )
    forecasts = np.ascontiguousarray((coefficients @ basis.mT).transpose(1, 2, 0))
    residuals = load - forecasts
    return np.asarray(
        forecasts
        + 0.2 * compute_trailing_mean(residuals, 1)
        + 0.3 * compute_trailing_mean(residuals, 7),
        np.float32,
    )


def forecast_top_down(load: Array, basis: Array) -> Array:
    """Regresses each hour of load on basis and on its own exact history."""
    previous = compute_trailing_mean(load, 1)
    lags = [
        previous,
        compute_trailing_mean(load, 7),
        previous[:, -1:],
        previous.mean(1, keepdims=True),
    ]
    scaled_lags = (
        np.stack([np.broadcast_to(lag, load.shape).T for lag in lags], -1)
        / np.abs(load[:YEAR_DAY_COUNT]).mean()
    )
    regressors = np.concatenate([basis, scaled_lags], -1).astype(float)
    training = regressors[:, 7:YEAR_DAY_COUNT]
    gram = training.mT @ training + 0.1 * np.eye(regressors.shape[-1])
    return np.asarray(
        regressors
        @ np.linalg.solve(gram, training.mT @ load[7:YEAR_DAY_COUNT].T[..., None])
    )[..., 0].T


def release_mean(
    vectors: Array, clip_norm: float, plan: Plan, random: np.random.Generator
) -> tuple[Array, float] | None:
    """Returns the noised mean of the clipped vectors and the noised count, or None below the release threshold."""
    count = len(vectors) + random.normal(0, plan.noise_multiplier)
    if count < plan.release_threshold:
        return None
    total = clip_norm / np.maximum(clip_norm, np.linalg.norm(vectors, axis=1)) @ vectors
    return (
        total + random.normal(0, plan.noise_multiplier * clip_norm, total.shape)
    ) / count, count


def simulate_daily_rounds(
    forecasts: Array,
    basis: Array,
    clip_norm: float,
    plan: Plan,
    random: np.random.Generator,
) -> tuple[Array, float]:
    """Returns one slot's daily estimates and its share of the fleet, from forecasts (day, home, hour).

    Meters upload their forecast minus a public regression on all earlier releases. A Wiener filter
    per hour-of-day frequency shrinks the released difference.
    """
    regressor_count = basis.shape[-1]
    gram, moments = (
        np.tile(np.eye(regressor_count), (24, 1, 1)),
        np.zeros((24, regressor_count, 1)),
    )
    estimates, power = np.zeros((DAY_COUNT, 24)), np.zeros(24)
    counts: list[float] = []
    for day, day_forecasts in enumerate(forecasts):
        regressors = basis[:, day, :, None]
        estimates[day] = reference = (regressors.mT @ np.linalg.solve(gram, moments))[
            :, 0, 0
        ].astype(np.float32)
        if (
            release := release_mean(day_forecasts - reference, clip_norm, plan, random)
        ) is None:
            continue
        mean, count = release
        counts.append(count)
        gram += regressors @ regressors.mT
        moments += regressors * (reference + mean)[:, None, None]
        spectrum = DCT_MATRIX @ mean
        power += (spectrum**2 - power) / min(len(counts), 60)
        gain = np.maximum(
            0, 1 - (plan.noise_multiplier * clip_norm / count) ** 2 / (power + 1e-30)
        )
        estimates[day] += DCT_MATRIX.T @ (gain * spectrum)
    return estimates, float(np.mean(counts)) / ONLINE_COUNT if counts else 0


def compute_error_percent(forecast: Array, load: Array) -> float:
    """Returns the second year's mean absolute error, in percent of the mean absolute load."""
    return float(
        100
        * np.abs(forecast - load)[YEAR_DAY_COUNT:].mean()
        / np.abs(load[YEAR_DAY_COUNT:]).mean()
    )


def forecast_online_homes(fleet: Fleet, basis: Array) -> list[Array]:
    """Returns the forecasts (day, home, hour) of each group's online homes."""
    batches: list[list[Array]] = [[] for _ in GROUP_NAMES]
    for first_id in range(0, ONLINE_COUNT, BATCH_SIZE):
        rows = fleet.export_rows("homes", BATCH_SIZE, first_id, BATCH_SIZE)
        forecasts = forecast_homes(
            rows[:, 1:].reshape(BATCH_SIZE, DAY_COUNT, 24), basis
        )
        for group, group_batches in enumerate(batches):
            group_batches.append(forecasts[rows[:, 0] == group].transpose(1, 0, 2))
    return [
        np.ascontiguousarray(np.concatenate(batches.pop(0), 1)) for _ in GROUP_NAMES
    ]


def print_errors(fleet: Fleet) -> None:
    weather = fleet.export_rows("weather", DAY_COUNT)
    basis = build_basis(weather[:, 0], weather[:, 1:])
    means = fleet.export_rows("means", len(GROUP_NAMES), home_count=ENROLLED_COUNT)
    group_loads = means[:, 1:].reshape(-1, DAY_COUNT, 24)
    fleet_load = np.average(group_loads, 0, means[:, 0])
    print(
        f"7-day mean: {compute_error_percent(compute_trailing_mean(fleet_load, 7), fleet_load):.1f}"
    )
    print(
        f"top-down: {compute_error_percent(forecast_top_down(fleet_load, basis), fleet_load):.1f}"
    )
    group_forecasts, random = (
        forecast_online_homes(fleet, basis),
        np.random.default_rng(fleet.seed),
    )
    fleet_norm = float(np.sqrt(24) * fleet_load[:YEAR_DAY_COUNT].mean())
    for epsilon, plan in PLANS.items():
        estimates, shares, descriptions = [], [], []
        for name, forecasts, load in zip(
            GROUP_NAMES, group_forecasts, group_loads, strict=True
        ):
            # Each group's clip norm is selected on the test year, which favors the daily round.
            candidates = [
                simulate_daily_rounds(
                    forecasts, basis, factor * fleet_norm, plan, random
                )
                for factor in CLIP_FACTORS
            ]
            errors = [
                compute_error_percent(estimate, load) for estimate, _ in candidates
            ]
            estimate, share = candidates[int(np.argmin(errors))]
            estimates.append(estimate)
            shares.append(share)
            descriptions.append(
                f"{name} {min(errors):.1f}" if share else f"{name} refused"
            )
        fleet_error = compute_error_percent(
            np.average(estimates, 0, shares), fleet_load
        )
        print(
            f"daily round at epsilon {epsilon}: {fleet_error:.1f} ({', '.join(descriptions)})"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "exporter_path", type=Path, help="the program built from main.go"
    )
    parser.add_argument("--seed", type=int, default=2)
    arguments = parser.parse_args()
    print_errors(Fleet(arguments.exporter_path.resolve(), arguments.seed))


if __name__ == "__main__":
    main()
