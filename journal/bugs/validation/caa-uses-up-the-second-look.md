# A stale CAA answer used up the TXT record's second look

**Found by** an independent test of validation: an owner mended both records, and 5 of 5 good requests were rejected for the cached TXT value.

**Cause.** One flag served both kinds of record. **Fix.** Each has its own.

**Test.** `TestCAAAndTXTEachHaveASecondLook`. **Cost.** At most one more lookup for a name. Nothing else was tried.
