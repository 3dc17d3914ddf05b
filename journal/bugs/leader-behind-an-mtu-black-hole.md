# A leader whose link drops large packets stops the rounds

**Finder.** An independent model that tested the operator's tools dropped packets above 1,400 bytes on the link of a shard's or the coordinator's leader. No round
advanced and no election began. Dropping all packets cost only an election. Nothing was lost.

**Cause.** Heartbeats and keepalives are small, so the followers never campaign and no connection fails. A leader hands over only if its own disk lags.

**Attempt.** Connections to peers were given a `TCP_USER_TIMEOUT` of 10 s, and a leader withheld its heartbeats for 5 s once a majority had acknowledged no entry for 10 s and had lost
the bulk connection twice. With only outgoing packets dropped, an election followed after 13 s and both rounds were published. With incoming packets dropped too, as in the first case,
no large command reached the leader, which saw nothing wrong. The change added a rule to the elections without fixing that case, so it was not kept.

**Designs that were not built.**

- The leader pads a periodic probe to the path's MTU, and its followers answer likewise. That needs a new message of the peer protocol.
- The leader dials each follower periodically, because a TLS handshake has large packets in both directions. A handshake also times out under overload, which would cause elections.
- A follower ignores a leader to which its commands cannot be sent. That misses a round's first directive, which goes only to the shard's leader.

**Since fixed** by [the comparison of peers](../degraded-replicas.md). `TestLeadershipAndClientsLeaveADegradedMember` tests it.
