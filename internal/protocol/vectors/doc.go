// Package vectors has only tests. They generate the test vectors of docs/spec/wire.md from fixed seeds,
// check each declared outcome against the product, and compare the result with testdata/vectors. A
// change of any format therefore fails until the vectors are regenerated:
//
//	go test ./internal/protocol/vectors -update
package vectors
