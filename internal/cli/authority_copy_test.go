package cli

import (
	"os"
	"testing"
)

// copyAuthority makes a copy of the authority that counts as complete, like a disk image.
func (s offlineSession) copyAuthority(directory string) {
	s.Helper()
	s.requireNoError(os.CopyFS(directory, os.DirFS("authority")))
	s.expectSuccess("authority show --assume-complete -d " + directory)
}

func TestRestoredAuthoritySignsOnlyAfterItsConfirmation(t *testing.T) {
	const warning = "may be an older copy"
	s := newSessionWithTask(t)
	s.writeMeters("later.csv", 10, 12)
	s.requireNoError(os.CopyFS("copy", os.DirFS("authority")))
	s.expectSuccess("authority task policy.toml")
	s.expectSuccess("authority enroll later.csv -o lost-credentials.csv")
	s.requireNoError(os.Rename("authority", "lost"))
	s.requireNoError(os.Rename("copy", "authority"))

	s.expectSuccess("authority show", warning)
	s.expectRefusal("authority enroll later.csv -o later-credentials.csv", "`blindcohort authority recover TASK_FILE`")
	s.expectSuccess("authority recover lost/task.bin")
	s.expectSuccess("authority enroll later.csv -o later-credentials.csv", "wrote no credentials")
	s.expectSuccess("authority lease")
	s.expectSuccess("authority revoke 11")
	for _, command := range []string{"task policy.toml", "credentials -o later-credentials.csv", "revoke-certificate a", "rotate-receipt-key"} {
		s.expectRefusal("authority "+command, "pass --assume-complete")
	}
	s.expectRefusal("authority task missing.toml --assume-complete", "no such file")
	s.expectSuccess("authority credentials -o later-credentials.csv --assume-complete", "Wrote 12 credentials")
	s.expectSuccess("authority task policy.toml", "Task 3")
}

func TestUrgentRevocationOfANameDoesNotConfirmACopy(t *testing.T) {
	s := newSessionWithTask(t)
	s.requireNoError(os.CopyFS("copy", os.DirFS("authority")))
	for _, command := range []string{"lease", "recover authority/task.bin"} {
		s.expectSuccess("authority " + command + " -d copy")
		s.expectSuccess("authority revoke-certificate a --assume-complete -d copy", "1 revoked names")
		for _, command := range []string{"task policy.toml", "credentials -o copy.csv", "revoke-certificate b", "rotate-receipt-key"} {
			s.expectRefusal("authority "+command+" -d copy", "may be an older copy")
		}
	}
}
