package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster/clusterfiles"
	"blindcohort/internal/tests/releasedtest"
)

func TestServersWithHostNamesListenOnAllInterfaces(t *testing.T) {
	issuer, err := authority.Create(filepath.Join(t.TempDir(), "authority"))
	if err != nil {
		t.Fatal(err)
	}
	layout, err := CreateLayout(Spec{
		Directory: t.TempDir(), Authority: issuer, ShardCount: 1, ReplicaCount: 3, Hosts: []string{"a.example", "192.0.2.2", "2001:db8::3"}, FirstPort: 7400,
	})
	if err != nil {
		t.Fatal(err)
	}
	if addresses, err := clusterfiles.ReadPublicAddresses(layout.Directory); err != nil || !slices.Equal(addresses, layout.ListPublicAddresses()) {
		t.Errorf("a meter reads the addresses %v with error %v, expected %v", addresses, err, layout.ListPublicAddresses())
	}
	for index, expected := range [][2]string{{":7410", ":7411"}, {"192.0.2.2:7410", "192.0.2.2:7411"}, {"[2001:db8::3]:7410", "[2001:db8::3]:7411"}} {
		if member := layout.Groups[1][index]; [2]string{member.PublicListenAddress, member.PeerListenAddress} != expected {
			t.Errorf("%s listens on %s and %s, expected %v", member.GetName(), member.PublicListenAddress, member.PeerListenAddress, expected)
		}
	}
}

func TestHostsAreNormalizedOrRefused(t *testing.T) {
	for host, expected := range map[string]string{"[::1]": "::1", "::1": "::1", "a.example": "a.example", "a.example:7400": "", "[::1]:7400": "", "": ""} {
		if hosts, err := normalizeHosts([]string{host}); (err != nil) != (expected == "") || err == nil && hosts[0] != expected {
			t.Errorf("host %q gives %q with error %v, expected %q", host, hosts, err, expected)
		}
	}
}

func TestLoadLayoutIgnoresFilesBesideTheReplicas(t *testing.T) {
	issuer, err := authority.Create(filepath.Join(t.TempDir(), "authority"))
	releasedtest.Check(t, err)
	directory := t.TempDir()
	_, err = CreateLayout(Spec{Directory: directory, Authority: issuer, ShardCount: 1, ReplicaCount: 3, Hosts: []string{"a.example", "b.example", "c.example"}, FirstPort: 7400})
	releasedtest.Check(t, err)
	releasedtest.Check(t, os.WriteFile(filepath.Join(directory, "shard-0", "README"), nil, 0o600))
	releasedtest.Check(t, os.Symlink("README", filepath.Join(directory, "shard-0", "NOTES")))
	linkPath, targetPath := filepath.Join(directory, "shard-0", "3"), filepath.Join(directory, "moved")
	releasedtest.Check(t, os.Rename(linkPath, targetPath))
	releasedtest.Check(t, os.Symlink(targetPath, linkPath))
	layout, err := LoadLayout(directory)
	releasedtest.Check(t, err)
	if replicaCount := len(layout.Groups[1]); replicaCount != 3 {
		t.Errorf("the shard has %d replicas, expected 3", replicaCount)
	}
}
