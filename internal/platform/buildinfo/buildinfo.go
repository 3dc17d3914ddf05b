// Package buildinfo identifies the build of the running program.
package buildinfo

import "runtime/debug"

// releaseVersion is set by .ci/release, with the linker's -X flag.
var releaseVersion string

// GetVersion returns the version of the release. Outside a release, the Go toolchain's version of the
// main module names the commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
