//go:build !race

package clustertest

// clusterCoreCount is the number of cores that a cluster reserves.
const clusterCoreCount = 3
