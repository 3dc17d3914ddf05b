# A server's text could command the operator's terminal

**Finder.** An independent model that reviewed the operator's tools. A breached replica could erase the rows of other replicas from the output of
`status`.

**Cause.** Texts of the servers were printed unchanged.

**Fix.** The status and every table replace control characters. It costs nothing.

**Test.** `TestStatusPrintsNoControlCharacterOfReplica`.
