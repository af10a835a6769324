# A wildcard in place of every name was served at once

**Found by** a second independent test of the owner's tools. It read this in the code: clients that were behind lost a name that had worked.

**Cause.** The names that work were found by comparing text, so the two certificates had none in common.

**Fix.** `overlap` and `answersFor` match wildcards, in both directions.

**Test.** `TestAWildcardInPlaceOfANameWaitsItsDay`.

**Cost.** The wildcard's other names are served a day later.
