# One lying door kept a renewal of many sites to itself

**Found by** an independent test of the owner's tools. It gave one receipt in each call, and 10 of 100 sites were renewed in six periods.

**Cause.** A call counted against a line only if it brought no receipt at all.

**Fix.** It also counts if, at the pace so far, the rest would take over a tenth of a period.

**Test.** `TestSubmitLeavesALineThatDrips` in package `client`.

**Cost.** In a long overload, a large submission joins up to three lines, as a single request does.
