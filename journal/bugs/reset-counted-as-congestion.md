# A degraded replica's reset counted as congestion

**Found by** a review of the load path.

**How it showed.** By the code, one further unanswered connection attempt then made a meter sleep for the whole spread, and the meters' failover was not spread.

**Cause.** Only a refused or unroutable connection counted as a refusal.

**Fix.** A reset during the handshake is a refusal too.

**Test.** `TestResetOfAHandshakeIsARefusal`.

**Cost.** None.
