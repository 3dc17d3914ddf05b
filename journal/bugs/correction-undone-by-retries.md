# The retries of `replace-replica` undid its correction

**Found by** an independent model that tested the operator's tools.

**How it showed.** A command with a wrong old ID still waited when a second one corrected it. The pending replacement alternated between the two IDs, and starting the new replica could remove the healthy member.

**Cause.** A group cannot tell a repeated request from a correction. The command repeated its request until the end, and a replica also proposes an open request again at every tick.

**Fix.** The command cancels its request as soon as a replica's status shows the replacement as pending, says so, and then only polls. If a later status has another old ID, it fails and names that ID. It sends the request again only when the new replica
is no longer joining, to get the group's verdict. Two commands that start within the same quarter of a second, or two seconds if a replica is silent, still have no defined order.

**Test.** `TestWaitingReplacementDoesNotUndoItsCorrection` fails if the command keeps repeating its request.

**Cost.** Status polls while the command waits. Numbering the requests would order all of them, but changes the peer protocol, which [a later fix](concurrent-replacements-alternated.md) did.
