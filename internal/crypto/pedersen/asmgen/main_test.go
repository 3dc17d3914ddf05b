package main

import (
	"os"
	"testing"
)

func TestCommittedAssemblyIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../evaluate_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	if string(committed) != generateAssembly() {
		t.Error("evaluate_amd64.s differs from the generator's output: run go generate ./internal/crypto/pedersen")
	}
}
