# A rebuilt operator checked a rejected request again, and rewrote its verdict

**Found by** a model-run test of upgrades. After seven rebuilds, a request that all had refused showed seven yeses.

**Cause.** An adopted hold was always waiting, and a no was known only from its author.

**Fix.** Three holders vouch for a rejection, and for each of its reasons.

**Tests.** `TestARejectionOutlastsEveryDisk`.

**Cost.** None.

**A test that was wrong.** `TestAnEmptiedOperatorHasItsPeersReasons` counted that late check as a fourth verdict. It now wants the three peers' verdicts, and no check.
