# An operator that judged an order late called it `processing` for a period

**Found by** an independent test of the core. With its peer links cut across a close, an operator called up to 20 of 20 issued orders `processing` until the next batch. Its native API had their certificates.

**Cause.** An order was due in the first batch that was unpublished when it was judged, and no poll looks at the log before that. The log follows the peers' public ports, so it can be ahead of the parcels.

**Fix.** It is due at its check's first chance, if that is earlier, but not before the order's own batch. An operator that had judged it in time notes the same. The verdict does not change.

**Test.** `TestAnOrderThatIsJudgedAfterItsBatchIsValid`.

**Cost.** None. An order that an earlier release judged late still waits for its next batch.
