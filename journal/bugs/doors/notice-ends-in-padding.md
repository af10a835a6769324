# A notice that ended between two batches missed later entries

**Found by** an independent test of the operator's tools. A notice named a round range. The owner of a request's later entry was not asked to renew, and was then revoked.

**Cause.** The look-up for [later entries](../revocation/notice-misses-a-later-entry.md) took a last index that is in no batch to mean that all had expired.

**Fix.** Padding counts with the batch before it.

**Test.** `TestANoticeThatEndsInPaddingReachesALaterEntry`. **Cost.** None. A draft still counts such padding among its entries.
