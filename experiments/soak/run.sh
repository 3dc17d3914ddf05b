#!/bin/sh
# Usage: experiments/soak/run.sh [ROUND_COUNT]
#
# Runs real rounds on servers whose archives are full after 16 rounds, and fails if memory, disk or goroutines still grow.
# Only this build has the smaller limits. journal/memory-plateau.md has the results.
set -eu
cd "$(dirname "$0")/../.."
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
. experiments/soak/overlay.sh
replace_constants server/coordinator/state.go maxHistoryCount=16 maxEvidenceCount=16 maxRequestCount=16
replace_constants server/coordinator/ancestors.go maxAncestorCount=16
replace_constants server/shard/archive.go maxArchivedReceiptCount=6400
write_overlay
BLINDCOHORT_SOAK_ROUNDS=${1:-90} go test -overlay "$directory/overlay.json" -count=1 -timeout 0 -v -run '^TestServersStopGrowing$' ./internal/tests/e2e
