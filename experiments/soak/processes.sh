#!/bin/sh
# Usage: experiments/soak/processes.sh OUTPUT_DIRECTORY
#
# Runs the 5,000 rounds of soak.toml on six server processes, and samples each one's memory, disk and descriptors into samples.csv.
# Only this build has a committee of 10, a clock tick of 100 ms, short delays, and archives that are full after 1,024 rounds. It is not secure.
# journal/memory-plateau.md has the results.
set -eu
mkdir -p "$1"
directory=$(realpath "$1")
cd "$(dirname "$0")/../.."
. experiments/soak/overlay.sh

replace_constants crypto/lattice/internal/header/sizing.go CommitteeSize=10 Threshold=2
replace_constants crypto/lattice/parameters.go MinGroupSize=2
replace_constants protocol/policy/sortition.go Quorum=6 AttestationQuorum=2 ExpectedKeyHolderCount=16 ExpectedVerifierCount=12
replace_constants server/coordinator/review.go reviewTarget=7
replace_constants server/coordinator/state.go maxHistoryCount=1024
replace_constants server/coordinator/ancestors.go maxAncestorCount=1024
replace_constants server/shard/archive.go maxArchivedReceiptCount=40_000

tick='100*time.Millisecond'
replace_constants server/coordinator/round_clock.go "clockCommitInterval=$tick"
replace_constants server/httpapi/pending.go "closedTimeout=$tick/2"
replace_constants server/shard/batch.go "maxUploadBatchDelay=$tick/5"
replace_constants server/shard/checkpoint.go "maxCheckpointWait=$tick/5"
replace_constants protocol/checkpoint.go "CheckpointInterval=$tick/5"
replace_constants meter/verifier.go "verifierInterval=$tick/4" "minRecordInterval=$tick"
replace_constants simulate/load/session.go "TrainingTime=$tick/5"
replace_text protocol/control/schedule.go "s|(StallTimeout: +)time.Second|\1$tick/2|"
replace_text server/coordinator/numbering.go "s|Add\(time.Second\)|Add($tick)|g"
replace_text protocol/policy/numbering.go 's|at.Unix\(\) - p.GetStartTime\(\).Unix\(\)|(at.UnixMilli() - p.GetStartTime().UnixMilli()) / 100|' \
	's|time.Unix\(p.SigningUnixNano/int64\(time.Second\)\+second, 0\)|time.UnixMilli(p.SigningUnixNano/1e9*1000 + 100*second)|'
write_overlay
go build -overlay "$directory/overlay.json" -o "$directory/blindcohort" ./cmd/blindcohort

TMPDIR=$directory "$directory/blindcohort" simulate "${SCENARIO:-experiments/soak/soak.toml}" >"$directory/log" 2>&1 &
driver=$!
trap 'kill "$driver" 2>/dev/null' INT TERM
echo round,server,anonymous_kib,disk_kib,descriptors >"$directory/samples.csv"
while sleep 5 && kill -0 "$driver" 2>/dev/null; do
	round=$(grep -c 'receipts from' "$directory/log" || true)
	for pid in $(pgrep -P "$driver" -f server.toml); do
		server=$(dirname "$(tr '\0' '\n' <"/proc/$pid/cmdline" | grep server.toml)")
		echo "$round,$(basename "$(dirname "$server")").$(basename "$server"),$(awk '/^RssAnon/ {print $2}' "/proc/$pid/status"),$(du -sk "$server/data" | cut -f1),$(find "/proc/$pid/fd" -type l | wc -l)"
	done 2>/dev/null >>"$directory/samples.csv" || true # a file or a process may end during a sample
done
wait "$driver"
