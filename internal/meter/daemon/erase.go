package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/worker"
)

// EraseHistory erases the spool and calls [worker.EraseHistory].
func EraseHistory(ctx context.Context, stateDirectory string, now, readFrom time.Time) error {
	if err := CheckOwner(stateDirectory); err != nil {
		return err
	}
	return spool.New(stateDirectory).EraseRows(ctx, func() error { return worker.EraseHistory(stateDirectory, now, readFrom) })
}

// CheckOwner fails if stateDirectory has no meter, or one that could not read the files that this user writes.
func CheckOwner(stateDirectory string) error {
	var info unix.Stat_t
	if err := unix.Stat(filepath.Join(stateDirectory, secretName), &info); err != nil {
		return fmt.Errorf("find the meter's %s in --state %s: %w", secretName, stateDirectory, err)
	}
	if int(info.Uid) != os.Geteuid() {
		return fmt.Errorf("the meter's files belong to user %d; run the command as that user, as with `sudo -u '#%[1]d'`", info.Uid)
	}
	return nil
}
