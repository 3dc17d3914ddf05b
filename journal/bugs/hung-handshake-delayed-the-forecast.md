# Hung servers delayed the forecast

**Finder.** An independent tester of the clients. With paused servers, the forecast followed the readings after over 30 s instead of 5.

**Cause.** No refresh window could start during a dial or a TLS handshake, whose timeouts double.

**Fix.** Both call `OnIdle` every second, as the wait for a response does. The dial runs in a goroutine, and connects to no further address of a name during that call,
because a server could time the packet.

**Cost.** A connection that takes over a second can be delayed by one window of 0.6 s. The retries of a name lookup that hangs can fall into a window.

**Tests.** `TestIdleCallsContinueDuringADialAndAHandshake` and `TestDialerConnectsToNoFurtherAddressDuringAnIdleCall`.
