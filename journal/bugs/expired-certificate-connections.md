# An expired certificate kept its open connections

An independent model that tested privacy connected with an operator's certificate just before its expiry. Four seconds after it, a backup and `resume` still succeeded on that connection.
A certificate was checked only in the handshake. The same held for Raft's connections, for those that a server dials, and for a meter's.

## Fix

A server records the earliest expiry among its peers' certificates, and every read on a peer connection compares the clock with it. Once it has passed, the server closes all peer connections, and the valid ones are opened again.
A meter checks the server's certificate before it reuses a connection.

A first trial checked the expiry in each HTTP request. That missed Raft and the dialing side. A timer for each connection would have needed a hook that `http.Transport` does not offer, and misses a step of the clock.

## Tests and cost

`TestExpiredCertificateLosesOpenConnections` and `TestOpenConnectionEndsWithItsCertificate` fail without the fix. It costs one reading of the clock for each read from a peer's socket, and one reconnection
of all peers when a certificate that the server has seen expires, even if that one has been renewed. Neither was measured.
