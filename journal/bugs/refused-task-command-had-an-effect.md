# A refused `operator task` still published its keyring

**Finder.** A model that reviewed [the first fix](refused-task-retired-key.md). A task of an earlier budget epoch, or a `--restore` of a missing file, was refused
after the replicas and the trust file had taken its keyring. Reproducing it showed the same for every other refusal by the coordinator, such as models of another shape.

**Cause.** The check before the keyring repeated only a part of the coordinator's rules. It was skipped if the operator's trust file already had the keyring.

**Fix.** The command reads its files first, and the rule for epochs is part of the comparison of the two signed tasks. The command then asks each replica of the
coordinator to apply the change to a copy of its state, and stops if one refuses and none accepts. That verdict is unsigned, so a breached leader could
arrange it to prevent its own revocation. The error therefore names `--force-keyring`, which overrides it, but not the comparison of the signed tasks.

**Rejected.** Repeating all rules in the command: those about the models, the queued task and lost versions need state that nobody has signed.

**Cost.** One route. Once a deployment has a keyring, the task and its backup are sent once more to each replica, and a refusal takes up to 5 s while a replica is down.
The command went on if no replica answered in that time, which was [fixed later](keyring-sent-without-a-verdict.md).

**Test.** `TestRefusedTaskCommandHasNoEffect`.
