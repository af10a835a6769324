# Operators that missed a key change refused the new key's revocation for good

**Found by** independent tests of the log and of the clients' record: 8 of 18 acknowledged revocations were rejected.

**Cause.** The verdict read only the operator's own copy of the account.

**Fix.** It [asks a quorum first](../acme/missed-key-change-rejects-orders.md), and so does a front door.

**Tests.** `TestSignerThatTheCopyLacksIsAskedAbout`.

**Cost.** A stranger's revocation through the native API is first told to try later, and is refused when it comes again.
