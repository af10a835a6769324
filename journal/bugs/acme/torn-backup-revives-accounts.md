# A live backup of `accounts.db` passed the scrub, and revived deactivated accounts

**Found by** an independent test of restores: 79 of 103 deactivated accounts were `valid` at the restored operator.

**Cause.** A torn copy can have only sound pages, and lack whole subtrees. The scrub could not tell.

**Fix.** That of [one-bit-hides-accounts](one-bit-hides-accounts.md): the feeds name every record, so the file is set aside and fetched again.

**Test.** `TestNoBitOfAPagesHeadHidesAnAccount`. **Cost.** None of its own.
