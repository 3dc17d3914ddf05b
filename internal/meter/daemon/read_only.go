package daemon

import (
	"os"
	"regexp"
	"strconv"
	"strings"
)

var mountIDPattern = regexp.MustCompile(`(?m)^mnt_id:\s*(\d+)$`)

// isFileSystemReadOnly reports whether no process can write to the file system of path, as after an I/O error. statfs(2) would
// also report a read-only mount through which only this process sees it. The result is false on a system without Linux's /proc.
func isFileSystemReadOnly(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false // the status reports that error for the files in it
	}
	defer file.Close()
	info, _ := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(int(file.Fd())))
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	match := mountIDPattern.FindSubmatch(info)
	return match != nil && hasReadOnlySuperblock(string(mounts), string(match[1]))
}

// hasReadOnlySuperblock looks up mountID in the content of mountinfo, whose last field has the options of the superblock.
func hasReadOnlySuperblock(mounts, mountID string) bool {
	for line := range strings.Lines(mounts) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] == mountID {
			options := "," + fields[len(fields)-1] + ","
			return strings.HasPrefix(options, ",ro,") || strings.Contains(options, ",emergency_ro,") // the latter is ext4's since Linux 6.15
		}
	}
	return false
}
