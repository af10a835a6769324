# `lantern observations` printed a lying door's name as it came

**Found by** a review of the doors, as a suspicion. A test confirmed it.

**Cause.** A door may ask for any bytes as a name. The refusal is noted with that name, and `--failed` printed it, with its line breaks and escape sequences. So a liar could add a line that says `passed`.

**Fix.** The name, and every other value, is printed as printable ASCII. `--json` has the exact text.

**Test.** `TestObservationPrintsNoControlCharacterOfOthers`.

**Cost.** None.
