// Package simulation tests replication deterministically. It consists of tests only.
//
// A seed determines one schedule: a group of three or five replicas, each the real core and the real
// log on an in-memory disk, under requests, crashes, power losses with torn writes, pauses,
// partitions, message loss and reordering, empty, old and corrupt disks, snapshots and member
// replacements. The faults then end, and the group must recover. To run more seeds, or to trace one:
//
//	go test ./internal/replica/simulation -run TestSchedules -timeout 0 -seeds 100000
//	go test ./internal/replica/simulation -run TestSchedules -first-seed 42 -seeds 1 -log -v
package simulation
