# A full listener cut off clients that were not silent

**Found by** `hard-day` and `acme-hour` at full size, and an independent test of the doors. With one idle connection open, a burst of 2,400 lost 45 clients, or 1,447 behind a proxy.

**Cause.** The listener took its own delay for its clients' silence. A connection counted as waiting from its accept, before anybody had asked for its body, and in every write. Small charges evicted with no grace.
The rule that stops accepting looked at the oldest connection, while another was evicted. Connections that found no room were closed, and idle ones were shed even when files were not short.

**Fix.**

- A victim's socket is asked first. It goes only if a read is under way and no byte has come, or a write finds no space. Otherwise its wait begins anew, as it does after each flight of a TLS handshake.
- The wait for a body begins at the first read of it.
- Every connection has a second's grace, unless its source has over a 64th of the budget.
- A connection is taken only once an eighth of the budget is free for calls. Until then it waits, with the rest in the kernel's queue.
- A small call that finds no room waits up to 2 s for some.
- Idle connections are shed only for files.

| Option | Judgement |
|---|---|
| Only prefer old victims | Still cuts calls that lie unread |
| Peek at the socket's buffer | Misses bytes that a goroutine has read and, on a busy machine, has yet to return. Linux counts the bytes received |
| Grace for every source | One address could then keep a listener waiting, as in [an earlier try](../../decisions/a-door-on-a-full-machine.md) |
| Call owners back more slowly after a close | Not done: nothing short of `acme-hour` can tell the right pace |

**Tests.** `TestABurstAtAListenerThatIsBehindLosesNobody`, `TestOnlyAConnectionThatKeepsTheListenerWaitingIsAVictim`, `TestOneIdleConnectionCostsNoNewOneItsGrace`, `TestASmallCallWaitsForRoom`, `TestAClientHasItsGraceAfterASlowHandshake`. The full-size scenarios were not run again.

**Cost.** A system call for each victim. Idle connections may fill 14 sixteenths of the budget, where they had 15 or 16. A door that is 30 s behind still loses the clients in the kernel's queue.
