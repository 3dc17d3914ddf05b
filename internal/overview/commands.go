package overview

import (
	"regexp"
	"strings"
)

// DefaultConnectionFlags reach a cluster from the directory in which `cluster init` ran with its defaults.
const DefaultConnectionFlags = "--cluster cluster"

var operatorCommandPattern = regexp.MustCompile("`blindcohort operator [^`]+")

// CompleteCommands adds to each operator command in text what the servers cannot know: connectionFlags,
// and the default path of the task file.
func CompleteCommands(text, connectionFlags string) string {
	return operatorCommandPattern.ReplaceAllStringFunc(text, func(command string) string {
		if strings.HasSuffix(command, " task") {
			command += " authority/task.bin"
		} else if strings.HasSuffix(command, " add-shard") && !strings.HasPrefix(connectionFlags, "--cluster") {
			command += " SHARD_PEER_ADDRESS"
		}
		return command + " " + connectionFlags
	})
}
