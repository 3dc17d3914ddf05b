#!/bin/sh
# Usage: experiments/soak/run.sh [ROUND_COUNT]
#
# Runs real rounds on servers whose archives and caches are full after 16 rounds, and fails if memory, disk or goroutines still grow.
# Only this build has the smaller limits. journal/memory-plateau.md has the results.
set -eu
cd "$(dirname "$0")/../.."
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
replacements=
for file in coordinator/state.go coordinator/ancestors.go shard/archive.go shard/signatures.go; do
	copy=$directory/$(basename "$file")
	sed -E 's/(max(History|Evidence|Request|Ancestor)Count +)= [0-9_]+/\1= 16/; s/(maxArchivedReceiptCount +)= [0-9_]+/\1= 6400/; s/(signatureGenerationSize +)= [0-9_]+/\1= 256/' "internal/server/$file" >"$copy"
	if cmp -s "internal/server/$file" "$copy"; then
		echo "internal/server/$file has none of the limits" >&2
		exit 1
	fi
	replacements="$replacements${replacements:+,}\"$PWD/internal/server/$file\": \"$copy\""
done
echo "{\"Replace\": {$replacements}}" >"$directory/overlay.json"
BLINDCOHORT_SOAK_ROUNDS=${1:-90} go test -overlay "$directory/overlay.json" -count=1 -timeout 0 -v -run '^TestServersStopGrowing$' ./internal/tests/e2e
