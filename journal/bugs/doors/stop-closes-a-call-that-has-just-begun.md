# An orderly stop can close a connection whose call has just begun

**Fixed.** **Found by** `one-name.toml` at half rate on dae14858: three owners got no answer at a challenge during a restart. A run with 90 restarts at 38 good orders a second lost one more, a lego that polled an authorization and got `unexpected EOF`.
That is four in the 146 restarts that were looked at.

**Cause.** `closeSilent` in `internal/base/serve` picks idle connections under the lock, and then calls `dismiss` on each. That should have [an answer go ahead of the close](stop-cuts-a-call-on-its-way.md#the-answer-that-goes-ahead), but closes at once in two cases:

1. A call has begun since the connection was picked, so `inCall` is set. The call is cut.
2. The next sweep, 10 ms later, picks it again after `readOrPart` has taken the nonce, and before it has written that answer.

Both are likeliest 3.5 s into a stop, when all reserved places end together.

**Shown by** a trial against that package alone, with a counter in each case. 500 TLS connections from a trusted proxy's address each made a POST, and another between 3.495 and 3.52 s after the stop began.
Six of ten stops lost calls with `unexpected EOF`: 141, 46 and 111 by the first case, and 3, 1 and 1 by the second. With no trusted proxy, and calls around the 750 ms mark, ten stops lost none.
That the four owners met this race is inferred, from the one error that was kept. The lab's owners all come from a trusted proxy's address. The trial is not among the tests.

**The fix.** A stop no longer closes an idle connection itself. `conn.part` only ends its read, once, under the lock under which it was picked. The connection's own goroutine then sends the answer that goes ahead, or takes the deadline back if bytes came first.
A check of `inCall` alone would have left the moment between a call's first bytes and its handler. An eviction still closes at once. `TestACallThatOvertakesTheCloseOfItsIdleConnectionIsServed` stages both sweeps between a call's arrival and the return of its read.
