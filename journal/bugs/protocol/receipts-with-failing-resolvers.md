# Receipts were given while three resolvers were known to fail

**Found by** reading, and staged by an independent test of the clients' record: 67 receipts, and 67 rejections.

**Cause.** An operator that knew that it was unsound still offered room for 64 names, and held them, in case only its probes were failing.

**Fix.** It tells of no room, and holds no parcel with a challenge that it has yet to pass. Finalized orders and revocations by signature are still held. Its probes go on, and end the refusal.

**Tests.** `TestAnOperatorHoldsOnlyWhatItCanApprove`, `TestTheNodeIsToldWhyNoYesCanFollow`.

**Cost.** If three operators' probes of `canary_zone` fail, no new challenge is taken, even if other names would resolve. [No site can bring that about](../validation/dead-sites-make-operators-failing.md).
