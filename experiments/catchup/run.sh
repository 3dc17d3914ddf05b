#!/bin/sh
# Usage: run.sh BINARY MBIT_PER_SECOND QUEUE_BYTES [FLAGS]
# Runs the binary in a network namespace of its own, where each replica sends through one FIFO queue.
set -eu
binary=$1 rate=$2 queue=$3
shift 3
shape="tc qdisc add dev lo root handle 1: htb"
for id in 1 2 3; do
    shape="$shape && tc class add dev lo parent 1: classid 1:$id htb rate ${rate}mbit"
    shape="$shape && tc qdisc add dev lo parent 1:$id bfifo limit $queue"
    shape="$shape && tc filter add dev lo parent 1: protocol ip u32 match ip src 127.0.0.$id/32 flowid 1:$id"
done
exec unshare --net sh -c 'ip link set lo up mtu 60000 && exec "$@"' sh "$binary" -shape "$shape" "$@"
