# "Rotate a key" destroyed keys that the log still needed

**Found by** an independent test of the runbooks. With one seat empty, two operators replaced their keys at the time that `amend submit` printed, and no window ever followed.

**Cause.** That time is the close of the old policy's last batch, which only the old keys can sign. The runbook, `status` and `doctor` all went by the clock.

**Fix.** `lantern amend retired` fails until it has verified a window under the policy that retired the keys. The runbook's step is one `&&` chain behind it. `amend submit` points to it, and `status` shows the amendment as on its way until that window.

**Tests.** `TestOldKeysAreKeptUntilAWindowFollowsThem`, and the drill `TestARotationOutlastsAnOutageInItsHandover`, which runs the runbook's own text.

**Cost.** Old keys live one period longer.

**Not taken.** Passing at the old policy's last window. The operator may not have signed that one yet, and its entries wait for that signature.
