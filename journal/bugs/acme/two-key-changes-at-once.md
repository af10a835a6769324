# Two key changes at once both got 200, and closed the account

**Found by** a model, as [what an earlier fix left](a-waiting-key-change-closes-the-account.md). A model-run test then found two more forms, after a change that had got 503 at a door which was cut off with one peer. A second change got 200, or the failed key got 201 as a new account. Both were undone when the cut ended.

**Cause.** A promise says nothing of the old key, and a registration ignored promises.

**Fix.** A claim that meets another for the same old key gets no answer for 2 s, or 6 s if its new key is the greater. By then one change is stored, and the other is refused. A key that is promised is not confirmed as an account: three honest operators have any promise that let a change leave.

**Tests.** `TestOfTwoChangesAtOnceOnlyOneIsMade`, `TestALiarsClaimsOnlyDelayAChange` and `TestTheKeyOfAFailedChangeIsNotConfirmedAsAnAccount`.

**Cost.** A liar can delay a key change by 6 s. The key of a failed change gets 409 for a new account, or 503 at a door that gave no promise. No message changes.

**What that left.** [A change that only a few had stored](failed-key-change-closed-the-account.md), for longer than that wait, still closed the account.
