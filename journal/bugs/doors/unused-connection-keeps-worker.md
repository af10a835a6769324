# An unused connection kept a stopping worker alive for 32 s

**Found by** the lab, as a worker that now and then missed its time to stop. An independent test of the doors found the trigger: a connection on which nothing is sent.

**Cause.** net/http closes idle connections once, and takes a new one for idle only after 5 s. The worker then waited for connections, and not for calls.

**Fix.** While it stops, a listener closes each connection that has waited 750 ms for a call, if its socket has none. That replaced a special case for the connections of parked calls.

**Tests.** `TestAStopDoesNotWaitForAConnectionThatIsNeverUsed`.

**Cost.** None.
