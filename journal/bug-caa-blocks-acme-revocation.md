# Through ACME, an owner whose CAA forbids this CA could not revoke by control of the names

**Found by** an independent test of the log.

**Cause.** CAA ended an attempt before the challenge was read, so the authorization was invalid and showed no control.

**Fix.** After a final no for CAA, a challenge gets one more attempt, without CAA and for at most 5 s. The verdict is fixed before that attempt, and stays a no. If the response is right, the operator syncs the evidence and stores the method beside the no. Only a revocation reads that (`Result.ShowsControl`). RFC 8555, section 7.6, names the accounts that must be able to revoke, and allows others.

- No message or stored format changes. Every release reads the result as a no, so none can issue on it, and none stored a method beside a no before.
- The door does not learn what the others saw. So it cites such an order only if it saw the response itself, and only after every other way to show control.
- Scouts no longer settle a no for CAA, or a busy consortium would have too few witnesses.

**Not taken.** To pass the challenge and leave CAA to the verdict: an operator that goes back a release would take the stored pass for a yes. To submit a second challenge from the runner: peers would charge the door twice for what it paid for once.

**Tests.** `TestCAAHasNoSayInARevocation`, `TestValidAuthorizationsShowControl`, `TestChallenge` and `TestOthersFollowUnlessTheScoutsAgreeOnANo`. On seven real operators, with CAA forbidding, the names' new owner got 403 before the fix, and 200 and then `alreadyRevoked` after it. A stranger got 403 both times, and neither could finalize.

**Cost.** A name that CAA forbids now takes a visit from every operator, and its client hears `caa` up to 5 s later. An invalid authorization cannot be deactivated, so its account keeps this right until the order expires. A site that is slower than 5 s, or that the door itself cannot reach, still needs `lantern revoke` or another door.
