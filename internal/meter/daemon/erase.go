package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/meter/worker"
)

// EraseHistory calls [worker.EraseHistory], unless the meter could not read the files that this user writes.
func EraseHistory(stateDirectory string, now, readFrom time.Time) error {
	var info unix.Stat_t
	if err := unix.Stat(filepath.Join(stateDirectory, secretName), &info); err != nil {
		return fmt.Errorf("find the meter's %s in --state %s: %w", secretName, stateDirectory, err)
	}
	if int(info.Uid) != os.Geteuid() {
		return fmt.Errorf("the meter's files belong to user %d; run the command as that user, as with `sudo -u '#%[1]d'`", info.Uid)
	}
	return worker.EraseHistory(stateDirectory, now, readFrom)
}
