# An answer that was lost beyond a sound worker ended its client with `badNonce`

**Found by** a model-run test of workers. With one worker cut off from HAProxy and not from its core, 5 or 6 of 12 dehydrateds exited.

**Cause.** The core served a call again only if its link had broken. An answer in the worker's own socket counted as delivered, so the balancer's next try looked like a replay.
The same rule refused a repeat through the same link, and one that came more than 5 s before a starved core saw the link break. By reading, these explain the `badNonce` at
[hung and busy workers](../../reviews/old-bugs-tried-on-the-new-core.md).

**Fix.** Each call has a stamp: the balancer's `Lantern-Received`, or a number that the worker draws. A try with the same path, body and stamp is a repeat. A balancer's call leaves a trace
for a minute, with its answer if it acts once. The balancer overwrites the header, so a replay has another stamp. A client that stamps its own call can have its own poll served again.

Three races were closed on the way. A nonce is redeemed under the lock of the table of calls. A repeat whose client has gone still waits for the first try's answer, where it could have acted too.
The digest has the path, so that a call cannot shed its kept answer by way of another.

**Tests.** `TestABalancerMayRepeatACallThatItsWorkerHasAnswered`, `TestTriesThatOverlapActOnce`, `TestTracesAreBoundedInRoomAndTime`.

**Cost.** Traces take an eighth of the memory that serving workers shared, and the oldest go first. Each call takes one more short hash. That was not measured.

**Those runs, repeated** on four cores, once each. Behind the shipped HAProxy file, with one of three workers hung, 400 of 400 scripted clients got certificates and none met `badNonce`. So it was beside 24 busy loops.
In the burst of 9,010 at two workers with 250 open files, none exited at `badNonce`. 3,380 of them were lost to 503 at new-order, which was not traced.
