# An order from before an upgrade was `invalid` while its slice was being signed

**Found by** the check of the promises, in `upgrade-pause`: 43 orders were `invalid` at some operators for a tenth of a second, and then `valid` everywhere.

**Cause.** An order is `invalid` if its last batch is published and the log lacks it. The error for "in a slice that has yet to get five signatures" wrapped the one for "unknown".
An ordinary order cannot be in an open batch after its last one. One with an earlier release's receipt can, after a pause of more than its lifetime.

**Fix.** The ACME server hears "unknown" only if no slice has the request, signed or not.

**Test.** `TestAnOrderIsNotRuledOutWhileItsSliceIsSigned`.
