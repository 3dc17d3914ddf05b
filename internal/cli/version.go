package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by .ci/release, with the linker's -X flag.
var releaseVersion string

// describeVersion returns the text of --version. Outside a release, the Go toolchain's version of the
// main module names the commit.
func describeVersion() string {
	version := releaseVersion
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = info.Main.Version
	}
	return fmt.Sprintf("%s (%s, %s/%s)", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
