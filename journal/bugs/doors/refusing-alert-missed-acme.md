# `LanternRefusing` missed ACME orders over their allowance

**Found by** a model-run test of the operator's tools. 45 of 50 orders got 429, and the count of refusals stayed 0.

**Cause.** `Desk.Charge` did not count.

**Fix.** It does.

**Test.** `TestAnOrderThatIsOverItsAllowanceCountsAsRefused` failed.

**Cost.** None.
