package overview

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// DefaultConnectionFlags reach a cluster from the directory in which `cluster init` ran with its defaults.
const DefaultConnectionFlags = "--cluster cluster"

const defaultAuthorityDirectory = "authority"

var (
	operatorCommandPattern  = regexp.MustCompile("`blindcohort (operator [^`]+|status|groups)")
	authorityCommandPattern = regexp.MustCompile("`blindcohort authority [^`]+")
	shellWordPattern        = regexp.MustCompile(`^[\w@%+=:,./-]+$`)
)

// placeholderReplacer adds the arguments that only the reader knows.
var placeholderReplacer = strings.NewReplacer(
	"`blindcohort authority task`", "`blindcohort authority task POLICY_FILE`",
	"`blindcohort authority recover`", "`blindcohort authority recover TASK_FILE`",
	"`blindcohort authority renew`", "`blindcohort authority renew CERTIFICATE_FILE`",
	"`blindcohort operator task --restore`", "`blindcohort operator task --restore BACKUP_FILE`",
)

// QuoteShellWord quotes word for a POSIX shell, if it needs that.
func QuoteShellWord(word string) string {
	if shellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// CompleteCommands adds to each command in text what the coordinator cannot know: connectionFlags, and the
// paths of the authority and its task file. A test cluster has its authority inside clusterDirectory, which may be "".
func CompleteCommands(text, connectionFlags, clusterDirectory string) string {
	authorityDirectory := defaultAuthorityDirectory
	if _, err := os.Stat(filepath.Join(clusterDirectory, authorityDirectory)); err == nil && clusterDirectory != "" {
		authorityDirectory = filepath.Join(clusterDirectory, authorityDirectory)
	}
	return CompleteCommandsWithPaths(text, connectionFlags, authorityDirectory, "")
}

// CompleteCommandsWithPaths is [CompleteCommands] for a caller that knows the paths. An empty taskPath selects the default.
func CompleteCommandsWithPaths(text, connectionFlags, authorityDirectory, taskPath string) string {
	text = AddPlaceholders(text)
	if authorityDirectory != defaultAuthorityDirectory {
		text = authorityCommandPattern.ReplaceAllStringFunc(text, func(command string) string {
			return command + " --directory " + QuoteShellWord(authorityDirectory)
		})
	}
	return operatorCommandPattern.ReplaceAllStringFunc(text, func(command string) string {
		if strings.HasSuffix(command, " task") || strings.HasSuffix(command, " --restore BACKUP_FILE") {
			command += " " + QuoteShellWord(cmp.Or(taskPath, filepath.Join(authorityDirectory, "task.bin")))
		} else if strings.HasSuffix(command, " add-shard") && !strings.HasPrefix(connectionFlags, "--cluster") {
			command += " SHARD_PEER_ADDRESS"
		}
		return command + " " + connectionFlags
	})
}

// AddPlaceholders adds a placeholder for each required argument that a command in text lacks. Repeating it changes nothing.
func AddPlaceholders(text string) string { return placeholderReplacer.Replace(text) }
