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

func TestRefusedRecoveryOfACopyNamesTheConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		forkCommands []string
		remedy       string
	}{
		"a later budget epoch": {
			[]string{"task policy.toml -o other.bin --reset-privacy-budget", "recover fork/task.bin"}, "task policy.toml --reset-privacy-budget",
		},
		"an outgrown policy": {
			[]string{"enroll later.csv -o later-credentials.csv", "lease", "task policy.toml -o other.bin -d fork"}, "task larger.toml --override-lost-tasks --all-meters --add-address a.example:7400",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSessionWithTask(t)
			s.writeMeters("later.csv", 10, 13000)
			s.expectSuccess("plan --fleet-size 13000 --online-count 13000 --slot-count 1 --output larger.toml")
			s.copyAuthority("fork")
			s.expectSuccess("authority task policy.toml -d fork")
			for _, command := range test.forkCommands {
				s.expectSuccess("authority " + command)
			}
			s.requireNoError(os.CopyFS("copy", os.DirFS("authority")))
			s.expectRefusal("authority recover other.bin", "and then repeat this command")
			s.expectRefusal("authority recover other.bin -d copy", "also needs --assume-complete")
			s.expectSuccess("authority " + test.remedy + " --assume-complete -d copy")
			s.expectSuccess("authority recover other.bin -d copy")
		})
	}
}
