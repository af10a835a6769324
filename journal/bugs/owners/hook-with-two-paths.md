# One DNS hook ran several times at once

**Found by** a second independent test of the owner's tools. Four sites reached it through links, and their edits of a zone file overwrote each other.

**Cause.** Lanes went by the text of the path.

**Fix.** They go by the file, which is looked up once for each order.

**Test.** `TestOneProgramHasOneLaneWhateverItsPath`.

**Cost.** A `stat` for each order with a hook.
