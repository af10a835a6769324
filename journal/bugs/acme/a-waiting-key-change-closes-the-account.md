# A key change that had waited for promises closed its account

**Found by** an independent reading of [the promises](two-accounts-one-key.md). A change waited at one door, and the client changed to another key at a second. Both got 200, and the account was then deactivated, since its key had two successors.

**Cause.** Before there were claims, each peer that a change reached stored it, so a second door saw it and refused. A claim leaves no trace at the old key, and the change could follow it for 20 s.

**Fix.** An operator promises nothing if the claim's old key has ended otherwise. Three honest ones have any end that was confirmed, so five cannot promise after it. The call gets 401, with that reason.
No liar can cause this refusal without a statement that the old key has signed.

**Tests.** `TestAChangeThatWasHeldUpDoesNotCloseTheAccount`, `TestNoPromiseForAChangeThatWouldCloseTheAccount`. **Cost.** One more look-up for each claim.

**What remains.** Two changes of one key still close the account if the promises for each are given before the other is stored. Only agreement on accounts would order them.
