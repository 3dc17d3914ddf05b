"""Checks operator.jsonl, which has sequential operator commands and concurrent status reads. Usage: check_operator.py FILE"""

import collections
import json
import sys
from pathlib import Path
from typing import Any

Record = dict[str, Any]

# A round that ends before its uploads for one of these reasons is retried, and returns its allowance.
RETRY_REASONS = ("its key holders were replaced", "a majority of the coordinator restarted without a record of its uploads")


def check_events(events: list[Record]) -> tuple[list[tuple[str, object]], collections.Counter[str]]:
    """Returns (violations, evidence). Every `schedule --upload-window Nms` must have a higher N than the previous one."""
    violations: list[tuple[str, object]] = []
    evidence: collections.Counter[str] = collections.Counter()
    commands, reads = [event for event in events if "command" in event], [event for event in events if "status" in event]
    writes = [
        (int(event["command"].split()[2][:-2]), event) for event in commands if event["command"].startswith("schedule --upload-window")
    ]
    grants = [event for event in commands if event["command"].startswith(("pause", "resume"))]

    def get_position(read: Record) -> tuple[int, bool]:
        return (read["status"]["round_id"], read["status"]["phase"] != "idle")

    summaries: dict[int, Record] = {}
    for read in reads:
        status = read["status"]
        evidence["status reads"] += 1
        if missed := [
            event
            for value, event in writes
            if event["exit_status"] == 0 and event["end_time"] < read["start_time"] and value > status["upload_window_ms"]
        ]:
            violations.append(
                (
                    "stale-schedule",
                    f"{read['server']} lacks `{missed[0]['command']}` {read['start_time'] - missed[0]['end_time']:.3f} s after its acknowledgement",
                )
            )
        if newer := [other for other in reads if other["end_time"] < read["start_time"] and get_position(other) > get_position(read)]:
            violations.append(
                (
                    "stale-round",
                    f"{read['server']} reports round {status['round_id']} {read['start_time'] - newer[0]['end_time']:.3f} s after a later one was reported",
                )
            )
        for summary in status["history"]:
            if summaries.setdefault(summary["round_id"], summary) != summary:
                violations.append(("summary-changed", summary))
    for event in commands:
        evidence[f"{event['command'].split()[0]} exit {event['exit_status']}"] += 1
    for grant, successor in zip(grants, grants[1:] + [{"start_time": float("inf")}]):
        words = grant["command"].split()
        window = [read["status"] for read in reads if grant["end_time"] < read["start_time"] and read["end_time"] < successor["start_time"]]
        if grant["exit_status"] or words == ["resume"] or not window:
            continue
        evidence["allowance windows"] += 1
        limit = 0 if words[0] == "pause" else int(words[2])
        opened = {status["round_id"] for status in window if status["phase"] != "idle"} - (
            {window[0]["round_id"]} if window[0]["phase"] != "idle" else set()
        )
        if limit > 0:
            opened -= {round_id for round_id, summary in summaries.items() if summary.get("reason", "").startswith(RETRY_REASONS)}
        if len(opened) > limit or max(status["allowance"] for status in window) > limit:
            violations.append(
                (
                    "allowance",
                    f"after `{grant['command']}`, {len(opened)} rounds opened with allowances { {status['allowance'] for status in window} }",
                )
            )
    for event in events:
        if "receipt_round_id" in event and (summary := summaries.get(event["receipt_round_id"])):
            evidence[f"receipt verify exit {event['exit_status']} in {summary['outcome']} round"] += 1
            if summary["outcome"] == "published" and event["exit_status"]:
                violations.append(("receipt-verify", event["output"]))
    return violations, evidence


def check_file(path: str) -> bool:
    violations, evidence = check_events([json.loads(line) for line in Path(path).read_text().splitlines()])
    for violation in violations[:8]:
        print("VIOLATION {}: {}".format(*violation))
    print("operator evidence:", dict(evidence), f"FAIL {len(violations)}" if violations else "PASS", flush=True)
    return bool(violations)


if __name__ == "__main__":
    sys.exit(check_file(sys.argv[1]))
