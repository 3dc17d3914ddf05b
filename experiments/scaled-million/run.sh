#!/bin/sh
# Usage: experiments/scaled-million/run.sh OUTPUT_DIRECTORY [PACKETS_PER_SECOND]
#
# Runs a fortieth of a million meters on four cores, with a fortieth of the servers' rates and limits, so that every phase takes its real time.
# A policer in a new network namespace drops the meters' packets above the given rate. It needs root and nft. With WITHOUT_TASK=1 the
# meters start without a task, and so connect at once. journal/spread-arrivals.md has the results.
set -eu
mkdir -p "$1"
directory=$(realpath "$1") packet_rate=${2:-9000}
cd "$(dirname "$0")/../.."
. experiments/soak/overlay.sh

replace_constants protocol/policy/arrival.go ShardArrivalRate=150 'heldMeterCount, heldArrivalRate=1000, 300'
replace_constants server/httpapi/waiting.go uploadReturnRate=50 slowUploadRate=75
replace_constants server/httpapi/parking.go 'resumeRate, resumeBurstCount, maxResumeCount=88, 1, 3'
replace_constants server/config.go defaultMaxConnectionCount=500
# All meters share 200 source addresses, whose shares of so few connections differ by chance.
replace_text server/httpapi/admission.go 's|(MaxActiveCount =) 6000|\1 200|' 's|(minActiveReserve =) 3000|\1 150|' 's|(RefusalShare =) 32|\1 8|' \
	's|(meterConnectionCount =) 3|\1 40|' 's|MinRate: 500, InitialRate: 3800, ShortQueueLength: 10_000|MinRate: 12, InitialRate: 95, ShortQueueLength: 250|'
if [ -n "${WITHOUT_TASK-}" ]; then
	replace_text meter/arrival.go 's|err := m.acceptTask\(encoded\); err != nil|err := error(nil); true|'
fi
write_overlay
go build -overlay "$directory/overlay.json" -o "$directory/blindcohort" ./cmd/blindcohort

cat >"$directory/policer.nft" <<RULES
table ip policer { chain input { type filter hook input priority 0
	ip saddr 127.0.0.1 ip daddr 127.0.0.1 accept
	counter limit rate over $packet_rate/second burst $((packet_rate / 20)) packets counter drop
}; }
RULES
TMPDIR=$directory unshare -n sh -ec 'ip link set lo up mtu 60000
	nft -f "$0/policer.nft"
	"$0/blindcohort" simulate experiments/scaled-million/scaled.toml --report "$0/report.json"
	nft list table ip policer' "$directory"
