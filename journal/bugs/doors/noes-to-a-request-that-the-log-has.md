# Noes to a request that the log has were counted as a rejection

**Found by** `lantern-lab sim --amend --seeds 9351268`, and with `--revoke` too, 9314657: "door 7 rejects a request which the log has".

**Cause.** The request's only entry was short, and its owner sent it again. The door had it checked anew, to mend it, and more than f operators no longer reached the site.
Package `native` knows nothing of the log, and ended that check as rejected.

We took this for a wrong answer, and it is not one. A real door reads the log first, and again after a barrier, before it repeats such a rejection. The simulator's stand-in for the desk left that out.
Staged on seven processes with `instant = false`, one of five validators killed before the close, and three later noes: three doors said `included` to every submission and status call, until after the lifetime.

That run did show a fault. Each of the three doors counted the request as rejected in `/v1/day`, and so on the status page.

**Fix.** A desk counts no rejection of a request that it found in the log.

The simulator now does what the desk does: it waits for the real core's barrier, and fails the run if the door's index is then whole and lacks the request. A rejection by the core itself is judged as before.
That rests on the barrier, which no run had checked. So every honest operator now always has one waiting, and must pass it with every slice that was published before it. Neither check draws a number or sends a message, so seeds keep their runs.

**Tests.** `TestNoesToARequestThatTheLogHasAreNoRejection` failed on the count before. `TestTheLogOutranksTheNoesAtADoor` fails if a status call asks the desk first.
Both seeds are the same runs up to the old failure, and then pass. A barrier that ignores the stores fails seed 3, and one that takes one peer's word fails seed 1.

**Not taken.** Ending such a check as abandoned. The remembered rejection is what keeps each new call from starting another check, outside the line.

**Cost.** None. A request that enters the log through another door while this one's check is failing is still counted here.
