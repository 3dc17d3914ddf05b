package cli

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
)

func TestOfflineCommandsSuggestCompleteCommands(t *testing.T) {
	s := newOfflineSession(t)
	s.expectRefusal("authority show -d root", "`blindcohort authority init --directory root`")
	s.expectSuccess("authority init -d root")
	s.writeMeters("meters.csv", 0, 600)
	s.expectSuccess("authority enroll meters.csv --output credentials.csv -d root")
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --output one.toml", "`blindcohort authority task one.toml`")
	s.expectSuccess("authority task one.toml --days 1 -d root",
		"`blindcohort authority lease --directory root`", "`blindcohort operator task root/task.bin --cluster cluster`")
	s.requireNoError(os.CopyFS("copy", os.DirFS("root")))
	s.expectSuccess("authority revoke-certificate a -d root --output next.bin", "run `blindcohort operator task next.bin --cluster cluster`.")
	s.expectSuccess("authority recover next.bin -d copy", "run `blindcohort operator task copy/task.bin --cluster cluster`.")
}

func TestErrorOfAnyCommandHasPlaceholders(t *testing.T) {
	const childVariable = "BLINDCOHORT_TEST_PRINT_ERROR"
	if os.Getenv(childVariable) != "" {
		Run([]string{"`blindcohort authority renew`"}) // the error quotes the unknown command
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); !strings.Contains(string(output), "`blindcohort authority renew CERTIFICATE_FILE`") {
		t.Errorf("the output is %q with error %v, expected a placeholder", output, err)
	}
}

func TestExpiredOperatorCertificateGetsARemedy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newOfflineSession(t)
		issuer, err := authority.Create("authority")
		s.requireNoError(err)
		certificate, err := issuer.IssueOperator("operator")
		s.requireNoError(err)
		s.requireNoError(os.WriteFile("operator.pem", certificate, 0o600))
		time.Sleep(2 * 365 * 24 * time.Hour)
		// The address has no host to dial, and the command fails before it would.
		err = executeQuoted(t.Context(), "blindcohort operator pause --coordinator unused.invalid:1 --trust authority/trust.pem --certificate operator.pem")
		if err == nil || !strings.Contains(err.Error(), "Certificates have expired") || !strings.Contains(err.Error(), "`blindcohort authority renew ") {
			t.Errorf("the error is %v, expected the remedy for an expired certificate", err)
		}
	})
}
