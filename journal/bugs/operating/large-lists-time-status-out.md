# After a mass revocation, `status` said "no quorum"

**Found by** an independent test of the operator's tools, with a list of 5 MB and a link of 50 Mbit/s. `audit` called 21 honest sources unreachable too.

**Cause.** A view comes with every live list, and both commands fetch one from every source at once.

**Fix, of `status`.** If a view takes half of the time, it reads the source's three newest windows.

**Test.** `TestASourceWhoseViewIsTooLargeForTheLinkIsReached`. **Cost.** An operator that has signed none of the three then shows no last signature, and a very slow source has less time.

**Fix, of `audit`.** Its timeout starts again while the answer keeps arriving, at 10 kB/s or more, for up to 10 minutes. The checkpoint is held to the tip's newest window, since a second view could take longer than a period.
[References and `amend retired`](../log/audit-without-references.md) have their own fix.

**Tests.** `TestListsThatOutlastTheTimeoutAreWaitedFor`, `TestAViewThatOnlyDripsIsUnreachable`, `TestAViewThatNeverComesIsUnreachable`.

**Cost.** A source that is slow on purpose can hold up the audit for 10 minutes in the survey, and again in its exam. This fix also [let a fork pass](../log/slow-audit-passes-a-fork.md). Each source's lists come three times: in its view, in its update, and alone.

**Not taken.** Reading only the windows, or each list once. The audit would pass a source whose view or lists are wrong or never come. The earlier known-bug test asked for just that, and was replaced.
