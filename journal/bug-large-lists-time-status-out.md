# After a mass revocation, `status` said "no quorum"

**Found by** an independent test of the operator's tools, with a list of 5 MB and a link of 50 Mbit/s. `audit` called 21 honest sources unreachable too.

**Cause.** A view comes with every live list, and both commands fetch one from every source at once.

**Fix, of `status`.** If a view takes half of the time, it reads the source's three newest windows.

**Test.** `TestASourceWhoseViewIsTooLargeForTheLinkIsReached`. **Cost.** An operator that has signed none of the three then shows no last signature, and a very slow source has less time.

**Still open.** The audit, where nothing was tried: `TestKnownBugAnAuditNeedsEveryListFromEverySource` is expected to fail. [References and `amend retired`](bug-audit-without-references.md) are fixed.
