//go:build !amd64 || purego

package pedersen

func evaluate(s *schedule) point { return evaluatePortable(s) }
