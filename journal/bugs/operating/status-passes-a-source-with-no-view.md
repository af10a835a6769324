# `status` called a source `ok` though its view never came

**Found by** an independent test of [the fix for large lists](large-lists-time-status-out.md).

**Cause.** The newest windows stood in for a late view, whatever had made it late, and nothing said so.

**Fix.** With no live revocation list, the source is `unreachable` again. With one, `status` warns.

**Test.** `TestASourceWhoseViewIsTooLargeForTheLinkIsReached`, which had no list and now tries both.

**Cost.** While any list is live, a view that hangs is only a warning. **Not taken.** `impaired`: on a slow link, that would be a problem with every operator.
