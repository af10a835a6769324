# `renew` took on more sites than it could store

**Found by** an independent test with 20,000 sites and a limit of 20,000 open files. 8,703 certificates were issued and then could not be written.

**Cause.** A site's lock is an open file, and the locks left 512. The client calls back 16 orders at a time for each group that ends, and a run of this size has 20 groups or more. While syncs are slow
they all have files open. A standalone server's connections had no bound either.

**Wrong guess.** The first attempt to reproduce it used a file system in memory, and nothing failed: the groups never piled up.

**Fix.** A run works on 16 sites' files at once, in all. A standalone server gets the files that the locks can never need, and at least 256. Sites beyond the locks no longer fail: they take the next batch of the same run.

| 20,000 sites, on a disk, period 60 s | Renewed | `too many open files` | Not tried |
|---|---|---|---|
| Before | 10,875 | 8,613 | 512 |
| After | 20,000 | 0 | 0 |

**Tests.** `TestOrdersThatEndTogetherShareTheSpareFiles`, `TestSitesBeyondTheOpenFilesTakeTheNextBatch`.

**Siblings.** [A later review](../../reviews/review-of-the-readers-fixes.md#found) found that both numbers were too great for a limit under 1,024. They now shrink with it.
