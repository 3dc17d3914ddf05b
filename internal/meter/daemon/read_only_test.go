package daemon

import "testing"

func TestOnlyAReadOnlySuperblockIsAProblem(t *testing.T) {
	const mounts = `21 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw,errors=remount-ro
22 21 8:1 /state /monitor ro,relatime - ext4 /dev/sda1 rw,errors=remount-ro
23 21 8:2 / /old rw,relatime - ext4 /dev/sda2 ro,errors=remount-ro
24 21 8:3 / /new rw,relatime - ext4 /dev/sda3 rw,errors=remount-ro,emergency_ro
`
	for mountID, expected := range map[string]bool{"21": false, "22": false, "23": true, "24": true, "2": false} {
		if actual := hasReadOnlySuperblock(mounts, mountID); actual != expected {
			t.Errorf("mount %s is read-only: %t, expected %t", mountID, actual, expected)
		}
	}
	if isFileSystemReadOnly(t.TempDir()) {
		t.Error("the temporary directory counts as read-only")
	}
}
