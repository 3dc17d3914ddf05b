package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter/daemon"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/clustertest"
)

// readUnitCommand returns the words of the line of a systemd unit that matches pattern's first group.
func readUnitCommand(cluster *clustertest.Cluster, name, pattern string, replacer *strings.Replacer) []string {
	unit, err := os.ReadFile("../../../deploy/systemd/" + name)
	cluster.Check(err)
	return strings.Fields(replacer.Replace(regexp.MustCompile(pattern).FindStringSubmatch(strings.ReplaceAll(string(unit), "\\\n", ""))[1]))
}

// The meter knows only the server that the server's unit runs.
func TestCommandsOfTheUnitsRunAServerAndAMeter(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, member := cluster.NewContext(), cluster.Layout.Groups[1][0]
	g := &gateway{t: t, programPath: programPath + "-meter", directory: t.TempDir()}
	replacer := strings.NewReplacer("/usr/local/bin/blindcohort", programPath, "/var/lib/blindcohort/%I", member.Directory,
		"/var/lib/blindcohort-meter", g.getPath("meter-state"), "/etc/blindcohort", g.directory,
		"${SERVERS}", member.PublicListenAddress, "${READINGS}", "home.csv", "${TIME_ZONE}", "UTC", "METER_ID", fmt.Sprint(gatewayMeterID))

	cluster.StopServer(member)
	words := readUnitCommand(cluster, "blindcohort-server@.service", "ExecStart=(.*)", replacer)
	process, err := member.Start(exec.CommandContext(t.Context(), words[0], words[1:]...))
	cluster.Check(err)
	t.Cleanup(func() { _ = process.Stop() })

	words = readUnitCommand(cluster, "blindcohort-meter.service", `sudo -u blindcohort (.*) >`, replacer)
	request, err := exec.CommandContext(ctx, words[0], words[1:]...).Output()
	cluster.Check(err)
	keys, err := daemon.Initialize(g.getPath("meter-state"), gatewayMeterID)
	if err != nil || !strings.Contains(string(request), fmt.Sprint(keys.SigningKey)) {
		t.Fatalf("the enrollment request is %q with error %v, expected the stored signing key", request, err)
	}
	g.writeFile("trust.pem", cluster.Authority.GetTrustPEM())
	g.writeFile("credentials.csv", authority.FormatCredentials([]identity.Credential{cluster.Authority.Enroll(gatewayMeterID, keys, false)}))
	g.writeReadings(30*24, time.Hour)
	words = readUnitCommand(cluster, "blindcohort-meter.service", "ExecStart=(.*)", replacer)
	g.programPath = words[0]
	g.startProgram(words[1:])
	g.waitUntil(ctx, "a forecast", func() bool { return g.readFile("meter-state/forecast.csv") != "" })
	if environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", g.process.Process.Pid)); !strings.Contains(string(environment), "clobberfree=1") {
		t.Errorf("blindcohort-meter runs without GODEBUG=clobberfree=1 (error %v)", err)
	}
}

func TestOnlyTheCompleteProgramLinksTestHooks(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{"", "-server", "-meter"} {
		content, err := os.ReadFile(clustertest.BuildProgram(t) + suffix)
		if err != nil {
			t.Fatal(err)
		}
		// The first pattern matches the linker's symbol for any implementation of the interface.
		for _, pattern := range []string{`go:itab\.[^,\x00]+,blindcohort/internal/meter\.Hooks\x00`, `keyholder\.\(\*State\)\.GetSecrets`} {
			if isLinked := regexp.MustCompile(pattern).Match(content); isLinked != (suffix == "") {
				t.Errorf("blindcohort%s has a symbol %s: %t, expected %t", suffix, pattern, isLinked, !isLinked)
			}
		}
	}
}
