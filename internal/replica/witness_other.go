//go:build !linux

package replica

func getDirectoryID(string) string { return "" }

func isSeparateTmpfs(string, string) bool { return false }
