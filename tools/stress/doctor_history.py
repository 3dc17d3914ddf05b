"""Alters a passing history in one way at a time, and requires check_history to fail. Usage: doctor_history.py HISTORY_DIRECTORY"""

import base64
import copy
import gzip
import json
import os
import shutil
import struct
import subprocess
import sys
from pathlib import Path
from typing import Any

OUTPUT_DIRECTORY = os.environ["STRESS_DIRECTORY"] + "/runs/doctored"
ORIGINAL = {
    name: [json.loads(line) for line in gzip.decompress(Path(f"{sys.argv[1]}/{name}.jsonl.gz").read_bytes()).splitlines()]
    for name in ("driver", "load-0")
}
LEDGER_NAME = "ledgers-0.jsonl"

Record = dict[str, Any]


def find_records(records: list[Record], field: str) -> list[Record]:
    return [record for record in records if field in record]


def alter_total(driver: list[Record], load: list[Record]) -> None:
    find_records(driver, "result")[0]["result"]["totals"][0]["Values"][17] += 1


def count_update_twice(driver: list[Record], load: list[Record]) -> None:
    secret = next(record for record in find_records(load, "secrets") if "noised" in record["secrets"])
    total = next(record for record in find_records(driver, "result") if record["round"] == secret["round"])["result"]["totals"][0]
    total["Values"] = [left + right for left, right in zip(total["Values"], secret["secrets"]["noised"][0])]


def remove_receipt(driver: list[Record], load: list[Record]) -> None:
    load[:] = [
        record
        for record in load
        if not (record.get("meter_id") == 7 and ("outcome" in record or "/ciphertexts/" in record.get("exchange", {}).get("path", "")))
    ]


def corrupt_receipt(driver: list[Record], load: list[Record]) -> None:
    outcome = find_records(load, "outcome")[-1]["outcome"]
    outcome["receipt"] = base64.b64encode(base64.b64decode(outcome["receipt"])[:-8] + bytes(8)).decode()


def shrink_group(driver: list[Record], load: list[Record]) -> None:
    for record in find_records(load, "contribution"):
        if record["contribution"]["slot"] == 0 and record.get("meter_id", 0) >= 199:
            record["contribution"]["slot"] = 3


def repeat_version(driver: list[Record], load: list[Record]) -> None:
    load.append(find_records(load, "bundle")[0])


def remove_releases(driver: list[Record], load: list[Record]) -> None:
    releases = [record for record in find_records(load, "exchange") if record["exchange"]["path"].endswith("/release")]
    kept_ids = sorted({record.get("meter_id", 0) for record in releases})[:38]
    for record in releases:
        if record.get("meter_id", 0) not in kept_ids:
            record["exchange"]["path"] += "-removed"


def halve_noise(driver: list[Record], load: list[Record]) -> None:
    for record in find_records(load, "contribution"):
        contribution = record["contribution"]
        for slot, rows in enumerate(contribution["noised"]):
            signal = contribution["quantized"] if slot == contribution["slot"] else [0] * 4
            rows[:] = [base + (value - base) // 2 for value, base in zip(rows, signal)]


def exceed_budget(driver: list[Record], load: list[Record]) -> None:
    record = find_records(load, "contribution")[0]
    load += [{**record, "round": record["round"] + 100 + index} for index in range(40)]


def find_exchanges(load: list[Record], step: str) -> list[Record]:
    return [
        record
        for record in find_records(load, "exchange")
        if f"/{step}" in record["exchange"]["path"] and record["exchange"].get("status") == 200
    ]


def mark_upload_invalid(driver: list[Record], load: list[Record]) -> None:
    find_records(load, "contribution")[0]["contribution"].update(dishonesty="garbage", is_invalid=True)


def skip_proof_step(driver: list[Record], load: list[Record]) -> None:
    load.remove(find_exchanges(load, "polynomial-hashes")[0])


def repeat_seed(driver: list[Record], load: list[Record]) -> None:
    first, second = find_exchanges(load, "projections")[:2]
    second["exchange"]["response"] = first["exchange"]["response"]


def answer_seed_twice(driver: list[Record], load: list[Record]) -> None:
    record = copy.deepcopy(find_exchanges(load, "projections")[0])
    data = bytearray(base64.b64decode(record["exchange"]["request"]["data"]))
    data[50] ^= 1
    record["exchange"]["request"]["data"] = base64.b64encode(data).decode()
    load.append(record)


def start_fourth_attempt(driver: list[Record], load: list[Record]) -> None:
    request = find_exchanges(load, "commitments")[0]["exchange"]["request"]
    data = bytearray(base64.b64decode(request["data"]))
    data[-97] = 3
    request["data"] = base64.b64encode(data).decode()


def encrypt_after_expiry(driver: list[Record], load: list[Record]) -> None:
    find_records(load, "contribution")[0]["time"] = "2100-01-01T00:00:00Z"


def list_honest_meter(driver: list[Record], load: list[Record]) -> None:
    with open(f"{OUTPUT_DIRECTORY}/status.json", "w") as file:
        json.dump({"reported_faults": [{"meter_id": 5, "fault": "abandoned_proofs"}]}, file)


def write_plaintext(driver: list[Record], load: list[Record]) -> None:
    values = find_records(load, "secrets")[0]["secrets"]["quantized"]
    with open(f"{OUTPUT_DIRECTORY}/server/log-1", "wb") as file:
        file.write(os.urandom(1001) + struct.pack(f">{len(values)}i", *values))


def edit_ledger_record(index: int, **fields: object) -> None:
    records = [json.loads(line) for line in Path(f"{OUTPUT_DIRECTORY}/{LEDGER_NAME}").read_text().splitlines()]
    records[index].update(fields)
    with open(f"{OUTPUT_DIRECTORY}/{LEDGER_NAME}", "w") as file:
        file.writelines(json.dumps(record) + "\n" for record in records)


def omit_charges(driver: list[Record], load: list[Record]) -> None:
    edit_ledger_record(-1, lifetime_rho=0)


def add_charges(driver: list[Record], load: list[Record]) -> None:
    edit_ledger_record(-1, lifetime_rho=100)


def misreport_outcome(driver: list[Record], load: list[Record]) -> None:
    edit_ledger_record(0, outcome="not_received")


def charge_for_wrong_clock(driver: list[Record], load: list[Record]) -> None:
    edit_ledger_record(0, outcome="wrong_clock")


def charge_for_missed_round(driver: list[Record], load: list[Record]) -> None:
    edit_ledger_record(0, outcome="missed")


def report_unknown_without_charge(driver: list[Record], load: list[Record]) -> None:
    edit_ledger_record(0, outcome="unknown", round=1)


def remove_acknowledgments(driver: list[Record], load: list[Record]) -> None:
    exchanges = [record for record in find_records(load, "exchange") if record["exchange"]["path"].endswith("/checkpoint")]
    kept_ids = sorted({record.get("meter_id", 0) for record in exchanges})[:59]
    for record in exchanges:
        if record.get("meter_id", 0) not in kept_ids:
            record["exchange"]["path"] += "-removed"


def issue_receipt_at_once(driver: list[Record], load: list[Record]) -> None:
    record = find_exchanges(load, "ciphertexts")[0]
    record["time"] = record["exchange"]["start_time"]


def deny_receipted_upload(driver: list[Record], load: list[Record]) -> None:
    record = find_exchanges(load, "ciphertexts")[0]
    load.append({**record, "exchange": {**record["exchange"], "status": 410}})


def remove_round_end(driver: list[Record], load: list[Record]) -> None:
    driver.remove(find_records(driver, "result")[-1])


def remove_totals(driver: list[Record], load: list[Record]) -> None:
    del find_records(driver, "result")[0]["result"]["totals"]


def charge_without_receipts(driver: list[Record], load: list[Record]) -> None:
    record, summary = find_records(load, "contribution")[0], find_records(driver, "result")[0]["result"]["summary"]
    load += [{**record, "meter_id": 1_000_000 + index} for index in range(summary["roster_count"] * 3 // 100)]


def abandon_without_receipts(driver: list[Record], load: list[Record]) -> None:
    find_records(driver, "result")[0]["result"]["summary"].update(outcome="abandoned", receipt_count=0)


def reuse_draw(driver: list[Record], load: list[Record]) -> None:
    record = find_records(load, "contribution")[-1]  # with a draw interval of 1 s, these two numbers have one draw
    load += [{**record, "round": (record["round"] & ~7) + offset} for offset in (801, 808)]


def encrypt_in_future_round(driver: list[Record], load: list[Record]) -> None:
    record = find_records(load, "contribution")[-1]
    load.append({**record, "round": record["round"] + 8 * 7200})


def keep_models(driver: list[Record], load: list[Record]) -> None:
    bundles = [record["resource"] for record in find_records(load, "resource") if "/bundle/" in record["resource"]["route"]]
    for bundle in bundles:
        bundle["data"] = base64.b64encode(base64.b64decode(bundle["data"])[:12] + base64.b64decode(bundles[0]["data"])[12:]).decode()


def keep_history(driver: list[Record], load: list[Record]) -> None:
    """The control, which must pass."""


failure_count = 0
for alter, expected_check in [
    (keep_history, None),
    (reuse_draw, "draws"),
    (encrypt_in_future_round, "round-time"),
    (keep_models, "models"),
    (omit_charges, "ledgers"),
    (add_charges, "ledgers"),
    (misreport_outcome, "outcomes"),
    (charge_for_wrong_clock, "outcomes"),
    (charge_for_missed_round, "outcomes"),
    (report_unknown_without_charge, "outcomes"),
    (remove_acknowledgments, "receipt-quorum"),
    (issue_receipt_at_once, "receipt-quorum"),
    (deny_receipted_upload, "denials"),
    (remove_round_end, "history"),
    (remove_totals, "history"),
    (charge_without_receipts, "charges"),
    (abandon_without_receipts, "summary"),
    (alter_total, "totals"),
    (count_update_twice, "totals"),
    (remove_receipt, "totals"),
    (corrupt_receipt, "receipts"),
    (shrink_group, "thin-slots"),
    (repeat_version, "versions"),
    (remove_releases, "quorum"),
    (halve_noise, "noise"),
    (exceed_budget, "budget"),
    (write_plaintext, "plaintext"),
    (mark_upload_invalid, "invalid-uploads"),
    (skip_proof_step, "proofs"),
    (repeat_seed, "seeds"),
    (answer_seed_twice, "zero-knowledge"),
    (start_fourth_attempt, "attempts"),
    (encrypt_after_expiry, "expiry"),
    (list_honest_meter, "fault-list"),
]:
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    os.makedirs(f"{OUTPUT_DIRECTORY}/server")
    shutil.copy(f"{sys.argv[1]}/{LEDGER_NAME}", OUTPUT_DIRECTORY)
    parts = copy.deepcopy(ORIGINAL)
    alter(parts["driver"], parts["load-0"])
    for name, records in parts.items():
        with gzip.open(f"{OUTPUT_DIRECTORY}/{name}.jsonl.gz", "wt", compresslevel=1) as file:
            file.writelines(json.dumps(record) + "\n" for record in records)
    result = subprocess.run(
        [os.environ["STRESS_DIRECTORY"] + "/bin/check_history", OUTPUT_DIRECTORY, f"{OUTPUT_DIRECTORY}/server"],
        capture_output=True,
        check=False,
        text=True,
    )
    is_expected = f"VIOLATION {expected_check}:" in result.stdout if expected_check else result.returncode == 0
    failure_count += not is_expected
    print(
        alter.__name__,
        ("DETECTED" if expected_check else "PASSED") if is_expected else "UNEXPECTED",
        result.stdout.splitlines()[-1:],
        result.stderr[:200],
        flush=True,
    )
shutil.rmtree(OUTPUT_DIRECTORY)
sys.exit(int(failure_count > 0))
