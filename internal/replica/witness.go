package replica

import (
	"fmt"
	"os"
	"strings"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/wal"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// prepareWitness creates the witness directory, and determines what a witness in it can prove.
func (c *Config) prepareWitness() (wal.WitnessOptions, error) {
	if c.WitnessDirectory == "" {
		return wal.WitnessOptions{}, nil
	}
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		c.Logger.Warn("the witness is disabled, so every restart needs all members", "error", err)
		return wal.WitnessOptions{}, nil
	}
	if err := vfs.OS.MakeDirectory(c.WitnessDirectory); err != nil {
		return wal.WitnessOptions{}, fmt.Errorf("create the witness directory: %w", err)
	}
	if err := c.FS.MakeDirectory(c.Directory); err != nil { // it needs an ID
		return wal.WitnessOptions{}, err
	}
	isRestorable := !isSeparateTmpfs(c.WitnessDirectory, c.Directory)
	if isRestorable {
		c.Logger.Warn("the witness could be restored together with the data, so every restart needs all members; "+
			"set witness_directory to a tmpfs that does not hold data_directory", "witness_directory", c.WitnessDirectory)
	}
	return wal.WitnessOptions{
		FS: vfs.OS, Directory: c.WitnessDirectory, BootID: strings.TrimSpace(string(bootID)),
		DataDirectoryID: getDirectoryID(c.Directory), IsRestorable: isRestorable,
	}, nil
}
