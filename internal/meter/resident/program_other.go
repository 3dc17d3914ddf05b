//go:build !linux

package resident

func unmapProgramPages() {}
