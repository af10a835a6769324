# One flipped bit stopped `export` for good

**Found by** an independent test of the operator's tools. The export's policy then read as another log's, or its view as from far ahead, and every run refused.

**Cause.** The guards against mixing two logs believed files that parse.

**Fix.** The view counts only if its signatures verify, and it then shows whose export this is.

**Tests.** `TestABitThatFlipsInThePolicyOrTheViewIsMended`.

**Cost.** One window's signatures are checked in each run.
