package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCommittedAssemblyIsCurrent(t *testing.T) {
	for fileName, expected := range generateFiles() {
		committed, err := os.ReadFile(filepath.Join("..", fileName))
		if err != nil {
			t.Fatal(err)
		}
		if string(committed) != expected {
			t.Errorf("%s differs from the generator's output: run go generate ./internal/crypto/vectorfield", fileName)
		}
	}
}
