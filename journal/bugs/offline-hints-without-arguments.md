# The offline commands suggested commands without their arguments

**Finder.** The model that [completed the operator's hints](suggested-authority-path.md) listed it. After `authority revoke-certificate`, the suggested `blindcohort operator task` failed for lack of a file.

**Cause.** Only `status`, the dashboard and the errors of `operator` passed through the completion.

**Fix.** The authority's errors, hints and warnings get its `--directory` and the path of the task file, and `plan` names its output. Any other error gets placeholders.
The authority cannot know the operator's connection flags, and prints `--cluster cluster`.

**Tests.** `TestOfflineCommandsSuggestCompleteCommands` and `TestErrorOfAnyCommandHasPlaceholders`.
