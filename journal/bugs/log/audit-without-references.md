# With large revocation lists, the audit passed a fork

**Found by** reading, in an independent test of the operator's tools. The source was near and the references were slow. `amend retired` could not succeed on such a link either.

**Cause.** A view comes with every live list. A reference whose view timed out counted as down, so nothing was compared with it.

**Fix.** Both take the three newest windows of a source whose view uses half of the time, as `status` does (`Client.OrNewest`).

**Test.** `TestAReferenceWhoseViewIsTooLargeStillCounts`.

**Cost.** Such a reference shows fewer signatures that a source could be withholding.

[The exam of a source](../operating/large-lists-time-status-out.md) has its own fix.
