//go:build !linux

package replica

func isSeparateTmpfs(string, string) bool { return false }
