package e2e_test

import (
	"bytes"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
)

func TestRefusedTaskDoesNotPublishItsKeyring(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("builds the binary")
	}
	r := newRecoveryShell(t)
	r.runLine("cp -R authority copy && blindcohort authority lease && blindcohort authority lease && blindcohort authority rotate-receipt-key --assume-complete -d copy")
	publishCurrent := "operator task " + filepath.Join(r.directory, "authority", "task.bin")
	r.expectSuccess(publishCurrent)
	trust := r.readFile(r.Layout.Directory, localcluster.TrustFileName)
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0") // a replica that never answers
	r.Check(err)
	defer silent.Close()
	addresses := append([]string{silent.Addr().String()}, localcluster.ListPeerAddresses(r.Layout.Groups[0])...)
	r.expectFailure("operator task "+filepath.Join(r.directory, "copy", "task.bin")+" --coordinator "+strings.Join(addresses, ","), "authority recover")
	r.runLine("! blindcohort operator task copy/task.bin --cluster=cluster --timeout 1s --coordinator " + silent.Addr().String())
	if !bytes.Equal(r.readFile(r.Layout.Directory, localcluster.TrustFileName), trust) {
		t.Error("the trust file has the keyring of the refused task")
	}
	r.runLine("blindcohort authority lease")
	r.expectSuccess(publishCurrent)
}

func TestRefusedTaskCommandHasNoEffect(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("builds the binary")
	}
	r := newRecoveryShell(t)
	getPath := func(name string) string { return filepath.Join(r.directory, name) }
	r.runLine("blindcohort plan --fleet-size 600 --online-count 600 --slot-count 1 --output one.toml && " +
		"blindcohort plan --fleet-size 2000 --online-count 2000 --slot-count 2 --output two.toml && cp -R authority copy && " +
		"blindcohort authority task one.toml --reset-privacy-budget && blindcohort operator task authority/task.bin --discard-models --cluster cluster")
	_, err := r.WaitForStatus(r.NewContext(), func(status *control.Status) bool { return status.Round.GetSequence() == 2 })
	r.Check(err)
	r.runLine("for command in 'task one.toml --raise-privacy-budget' 'task one.toml' 'revoke-certificate a'; do blindcohort authority $command --assume-complete -d copy || exit; done && " +
		"blindcohort operator backup models.backup --cluster cluster && blindcohort authority revoke-certificate b && " +
		"cp authority/task.bin same.bin && blindcohort authority task two.toml")
	trust := r.readFile(r.Layout.Directory, localcluster.TrustFileName)
	countAdoptions := func() int {
		paths, err := filepath.Glob(filepath.Join(r.Layout.Directory, "*", "*", "data", "adopted-trust.pem"))
		r.Check(err)
		return len(paths)
	}
	expectNoEffect := func(arguments, expectedText string) {
		t.Helper()
		r.expectFailure("operator task "+arguments, expectedText)
		if count := countAdoptions(); count > 0 || !bytes.Equal(r.readFile(r.Layout.Directory, localcluster.TrustFileName), trust) {
			t.Fatalf("the refused `operator task %s` has changed the trust file or the keyring of %d replicas", arguments, count)
		}
	}
	expectNoEffect(getPath("copy/task.bin")+" --force-keyring", "budget epoch")
	expectNoEffect(getPath("same.bin")+" --restore "+getPath("missing"), "no such file")
	expectNoEffect(getPath("same.bin")+" --restore "+getPath("models.backup"), "already runs this task")
	expectNoEffect(getPath("authority/task.bin"), "cannot continue from the models")
	r.runLine("cp authority/trust.pem cluster/trust.pem")
	trust = r.readFile(r.Layout.Directory, localcluster.TrustFileName)
	expectNoEffect(getPath("authority/task.bin"), "--force-keyring")

	r.expectFailure("operator task "+getPath("authority/task.bin")+" --force-keyring", "stays in effect")
	if countAdoptions() == 0 {
		t.Error("no replica has adopted the keyring after --force-keyring")
	}
}

// Both tasks succeed the cluster's, and neither succeeds the other.
func TestRefusedOneOfConcurrentTasksDoesNotApplyItsKeyring(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("builds the binary")
	}
	r := newRecoveryShell(t)
	for attempt := range 5 {
		r.runLine(fmt.Sprintf(`cp -R authority first && mv authority second || exit
for name in first second; do
	cp cluster/trust.pem $name.pem && blindcohort authority revoke-certificate $name-%d --assume-complete -d $name || exit
done
for name in first second; do
	(blindcohort operator task $name/task.bin --cluster cluster --trust $name.pem && mv $name authority) &
done
wait
if test -d first; then refused=first; else refused=second; fi
test -d authority && cmp cluster/trust.pem $refused.pem && rm -r $refused`, attempt))
		output := r.runLine("blindcohort authority lease && blindcohort operator task authority/task.bin --cluster cluster")
		if strings.Contains(output, "has not confirmed") {
			t.Fatalf("a replica has adopted the keyring of the refused task: %s", output)
		}
	}
}
