# The lab's HTTPS proxy could cut an answer short

**Found by** a drill on a starved machine: certbot got a chain of under two certificates, once.

**Cause.** Most likely the lab's proxy, which streamed each call. Go's server closes a call's body when its answer begins, and the transport, if it has yet to read the end, then drops the connection. A bare Go proxy so cut 3 of 72,383 answers of 18 kB, and none of 101,240 when the body was left open. The drill's own failure was not traced further.

**Fix.** The proxy reads a call whole first, as it did before workers.

**Tests.** `TestACallIsReadWholeBeforeItGoesToADoorWithNoWorkers`.

**Cost.** None.
