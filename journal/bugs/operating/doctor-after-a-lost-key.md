# After "A key is lost", `doctor` failed a right installation

**Found by** an independent test of the runbooks. It asked for `next_keys`, and ran no other check, until the new keys were in force.

**Cause.** It wanted keys for the old policy as well as for the newest.

**Fix.** With the newest policy's keys it goes by that policy, and warns that the operator counts as down until then.

**Tests.** `TestAHandoverEndsByTheLog`.

**Cost.** None.
