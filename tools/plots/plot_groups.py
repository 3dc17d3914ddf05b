#!/usr/bin/env python3
"""Draws the groups' daily demand as an SVG image.

    blindcohort groups --json --cluster cluster | tools/plots/plot_groups.py > groups.svg

The input may also be the report of a simulation with measurement rounds. It needs profiles that were measured with weather.
"""

import json
import math
import sys
from typing import Any

COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#444444", "#999933"]
PANELS = {"cold_hourly_kwh": "Coldest quarter of the days", "warm_hourly_kwh": "Warmest quarter of the days"}
PANEL_WIDTH, PANEL_HEIGHT, MARGIN, LEGEND_ROW_HEIGHT, LEGEND_COLUMN_COUNT = 380, 240, 50, 20, 3

Group = dict[str, Any]


def format_text(x: float, y: float, text: str, anchor: str = "middle") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{text}</text>'


def get_color(group: Group) -> str:
    return COLORS[int(group["group"]) % len(COLORS)]


def draw_panel(groups: list[Group], key: str, left: int, kw_range: range) -> list[str]:
    """Returns the elements of the panel that shows each group's values under key."""

    def compute_x(hour: float) -> float:
        return left + PANEL_WIDTH * hour / 24

    def compute_y(kw: float) -> float:
        return MARGIN + PANEL_HEIGHT * (kw_range[-1] - kw) / (len(kw_range) - 1)

    elements = [format_text(compute_x(12), MARGIN - 18, f"{PANELS[key]}, kW per home")]
    for kw in kw_range:
        color = "#ddd" if kw else "#888"
        elements.append(f'<path d="M{left} {compute_y(kw):.0f}h{PANEL_WIDTH}" stroke="{color}"/>')
        elements.append(format_text(left - 8, compute_y(kw) + 4, str(kw), "end"))
    elements += [format_text(compute_x(hour), MARGIN + PANEL_HEIGHT + 18, f"{hour:02}:00") for hour in range(0, 25, 6)]
    for group in groups:
        points = " ".join(f"{compute_x(hour + 0.5):.1f},{compute_y(kw):.1f}" for hour, kw in enumerate(group[key]))
        elements.append(f'<polyline points="{points}" fill="none" stroke="{get_color(group)}" stroke-width="2"/>')
    return elements


def draw_image(groups: list[Group]) -> str:
    values = [kw for group in groups for key in PANELS for kw in group[key]]
    kw_range = range(math.floor(min(0, *values)), math.ceil(max(1, *values)) + 1)
    width, legend_top = 2 * PANEL_WIDTH + 3 * MARGIN, PANEL_HEIGHT + 2 * MARGIN
    height = legend_top + LEGEND_ROW_HEIGHT * math.ceil(len(groups) / LEGEND_COLUMN_COUNT)
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    for index, key in enumerate(PANELS):
        elements += draw_panel(groups, key, MARGIN + index * (PANEL_WIDTH + MARGIN), kw_range)
    for index, group in enumerate(groups):
        row, column = divmod(index, LEGEND_COLUMN_COUNT)
        x, y = MARGIN + column * (width - 2 * MARGIN) // LEGEND_COLUMN_COUNT, legend_top + row * LEGEND_ROW_HEIGHT
        label = f"Group {group['group']}: {round(group['home_count'], -2):,} homes"
        elements.append(f'<path d="M{x} {y - 4}h18" stroke="{get_color(group)}" stroke-width="3"/>')
        elements.append(format_text(x + 24, y, label, "start"))
    return "\n".join([*elements, "</svg>"])


if __name__ == "__main__":
    print(draw_image(json.load(sys.stdin)["groups"]))
