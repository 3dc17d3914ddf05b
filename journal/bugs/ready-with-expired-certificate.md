# A replica with an expired certificate said that it served

**Finder.** An independent model that operated a deployment from the manual. `/readyz` answered `serving`, although no meter could connect, and
`status` advised starting the replicas.

**Cause.** Readiness looked only at Raft, and every failure to reach the leader had the same remedy.

**Fix.** Such a replica is unready, and `status`, the dashboard and the operator commands name the renewal. It costs nothing.

**Test.** `TestExpiredCertificatesAreNamed`.
