# The checker passed orders that were wrongly `invalid`

**Found by** a review of the checker's rule for an order whose entry is in the log.

**Cause.** The rule counted only signatures that some source had served, so operators that lost a signature went unnoticed. Its earliest expiry also ignored outages, which put expiry off by up to their length.

**Fix.** An honest validator that has had no fault for a minute counts as having signed. The expiry is computed from when the order's first lifetime was signed for, taking the earliest signature, so the rule never asks for more than is promised.

**Tests.** `TestOrders`. `TestOrderWaitsForAMissingSignerUntilItExpires` also restarts two doors, before and after the late signature comes.

**Cost.** None.
