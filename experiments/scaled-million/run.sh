#!/bin/sh
# Usage: experiments/scaled-million/run.sh OUTPUT_DIRECTORY [MBIT_PER_SECOND [METER_COUNT]]
#
# Runs a fortieth of a million meters on four cores, with a fortieth of the servers' rates and limits, so that every phase takes its real time.
# A METER_COUNT of 7500 is a fortieth of scenarios/fleet.toml. In a new network namespace, the traffic between meters and shards passes one
# queue, in which each packet counts 5,000 bytes more. The default rate is a fortieth of three servers' 120,000 packets or 600 MB a second.
# It needs root and tc. With WITHOUT_TASK=1 the meters start without a task. journal/spread-arrivals.md and journal/check-in-recovery.md have the results.
# With SHARED_QUEUE=1 the shard's own traffic passes the queue too. It is not scaled, and needs about 80 Mbit/s more.
set -eu
mkdir -p "$1"
directory=$(realpath "$1") network_rate=${2:-360} meter_count=${3:-25000}
cd "$(dirname "$0")/../.."
. experiments/soak/overlay.sh

replace_constants protocol/policy/arrival.go ShardArrivalRate=300 'heldMeterCount, heldArrivalRate=1000, 375'
replace_constants server/httpapi/waiting.go uploadReturnRate=50 slowUploadRate=75
replace_constants server/httpapi/parking.go 'resumeRate, resumeBurstCount, maxResumeCount=88, 1, 3'
replace_constants server/httpapi/congestion.go minAdmissionRate=6 congestedHandshakeCount=4 baselineSampleCount=4
replace_constants server/congestion/floor.go 'minByteRate=10e6 / 8 / 40'
replace_constants server/shard/transfers.go minBacklogCount=2
replace_constants server/config.go defaultMaxConnectionCount=500
# All meters share 200 source addresses, whose shares of so few connections differ by chance.
replace_text server/httpapi/admission.go 's|(MaxActiveCount =) 6000|\1 200|' 's|(minActiveReserve =) 3000|\1 150|' 's|(RefusalShare =) 32|\1 8|' \
	's|(meterConnectionCount =) 3|\1 40|' 's|MinRate: 500, InitialRate: 3800, ShortQueueLength: 10_000|MinRate: 12, InitialRate: 95, ShortQueueLength: 250|'
write_overlay
go build -overlay "$directory/overlay.json" -o "$directory/blindcohort" ./cmd/blindcohort

sed "s/25_000/$meter_count/; ${WITHOUT_TASK:+1a start_without_task = true}" experiments/scaled-million/scaled.toml >"$directory/scaled.toml"
TMPDIR=$directory unshare -n experiments/scaled-million/simulate.sh "$directory" "$network_rate"
