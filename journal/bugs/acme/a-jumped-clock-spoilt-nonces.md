# A door whose clock had jumped spoilt nonces for all doors

**Found by** a model-run check from the outside. One door's clock jumped by an hour, and it took about two seconds to step aside. Owners who had only the consortium's name got `badNonce` twice, and certbot and lego gave up.

**Cause.** A door dated and judged nonces by its own clock. So it called good nonces too old, which was false, and it issued ones that sound doors refused.

**Fix.** If four peers' clocks are all over five minutes to one side of its own, a door dates and judges nonces by their median (`operator/clock.go`). Two liars and one wrong clock cannot move a sound door.
A door that is behind cannot store contacts with such a nonce. It now answers 503 with that reason, and not `badNonce`.

**What failed.** The first fix used the core's newest view. A jump forward can make every peer look silent until its next pulse, so the door now uses its last view with a quorum, for up to five seconds.
The peers' measured offsets were no use, since they are stale just after a jump.

With four jumps of an hour, of eight seconds each, beside 30 new owners a second through the name, one run each:

| | Owners lost, of 1,800 |
|---|---|
| d5f4be68 | 36 |
| By the newest view | 1 |
| By the last view with a quorum | 0 |

**Tests.** `TestADoorWhoseClockHasJumpedSharesNoncesWithTheOthers`, `TestOnlyAQuorumsPeersShowThatAClockIsFarOff`. Only the scenario covers the choice of view.

**Cost.** Six comparisons for each nonce that is issued or judged.
