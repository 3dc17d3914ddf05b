package cli

import (
	"os"
	"testing"
)

func TestRefusedClusterInitWritesNothing(t *testing.T) {
	const commandLine = "cluster init --hosts [2001:db8::1],2001:db8::2,c.example"
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.requireNoError(os.WriteFile("authority/task.bin", []byte("notes"), 0o600))
	s.expectRefusal(commandLine, "task.bin already exists")
	s.requireNoError(os.Remove("authority/task.bin"))
	s.expectRefusal("cluster init --hosts a.example,a.example,c.example", "a.example")
	s.expectSuccess(commandLine, " [2001:db8::1]:7400 ", " [2001:db8::2]:7400 ")
}

func TestKilledClusterInitCanBeRepeated(t *testing.T) {
	const commandLine = "cluster init --hosts a.example,b.example,c.example"
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.requireNoError(os.Mkdir("cluster", 0o700))
	s.requireNoError(os.WriteFile("cluster/trust.pem", nil, 0o600))
	s.requireNoError(os.WriteFile("cluster/init-in-progress", []byte("[a.example b.example c.example] 7400 1 3\n"), 0o600))
	s.expectRefusal(commandLine+" --shards 2", "already holds a cluster")
	s.expectSuccess(commandLine)
	s.expectRefusal(commandLine, "already holds a cluster")
}

func TestClusterInitKeepsTheKeysOfADirectoryWithoutATrustFile(t *testing.T) {
	const commandLine = "cluster init --hosts a.example,b.example,c.example"
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.expectSuccess(commandLine)
	for _, name := range []string{"trust.pem", "operator.pem"} {
		s.requireNoError(os.Remove("cluster/" + name))
		s.expectRefusal(commandLine, "already holds a cluster")
	}
}
