//go:build race

package clustertest

// clusterCoreCount is the number of cores that a cluster reserves. The race detector makes a round about ten times as costly.
const clusterCoreCount = 8
