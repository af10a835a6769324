# A held order ended `invalid` after a key change, beside one empty disk

**Found by** a model-run test of upgrades.

**Cause.** The emptied operator recovered its pass from the proof, but saw a former key. It wanted five witnesses that the finalize came first, and four were left.

**Fix.** Five known yeses settle the account. The operator still needs its own pass: a yes of its own that it knows only from others has no date, and is no check.

**Tests.** `TestOnlyItsOwnYesOrAQuorumsSettlesTheAccount`.

**Cost.** None.
