#!/bin/sh
# Usage: simulate.sh OUTPUT_DIRECTORY MBIT_PER_SECOND
#
# The part of run.sh that runs in the new network namespace. Class 1:1 is the queue, and 1:2 bypasses it.
set -eu
directory=$1 network_rate=$2
ip link set lo up mtu 60000
tc qdisc add dev lo root handle 1: htb direct_qlen 10000
tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 60000
tc class add dev lo parent 1: classid 1:2 htb rate 100gbit quantum 60000 burst 10m cburst 10m
tc qdisc add dev lo parent 1:1 tbf rate "${network_rate}mbit" burst 200k limit $((network_rate * 71428)) overhead 5000
for prefix in 2/31 4/30 8/29 16/28 32/27 64/26 128/25; do
	for field in src dst; do
		tc filter add dev lo parent 1: prio 2 protocol ip u32 match ip $field "127.0.0.$prefix" flowid 1:1
	done
done

"$directory/blindcohort" simulate "$directory/scaled.toml" --report "$directory/report.json" &
# The committee is not scaled, so its traffic bypasses the queue.
until [ -f "$(echo "$directory"/blindcohort-*/shard-0/3/server.toml)" ]; do
	kill -0 $!
	sleep 0.1
done
for port in $(sed -n "s/^public_address = '.*:\([0-9]*\)'/\1/p" "$directory"/blindcohort-*/coordinator/1/server.toml); do
	for field in sport dport; do
		tc filter add dev lo parent 1: prio 1 protocol ip u32 match ip $field "$port" 0xffff flowid 1:2
	done
done
# With SHARED_QUEUE=1, the traffic between the shard's replicas passes the queue too, as it passes a real server's interface.
for port in $(sed -n "${SHARED_QUEUE:+s/^peer_address = '.*:\([0-9]*\)'/\1/p}" "$directory"/blindcohort-*/shard-0/1/server.toml); do
	for field in sport dport; do
		tc filter add dev lo parent 1: prio 1 protocol ip u32 match ip $field "$port" 0xffff flowid 1:1
	done
done
wait $!
tc -s qdisc show dev lo parent 1:1
