# An outage between the reports and the signatures issues on old CAA checks

**Gone.** Reports were deleted in [the switch to slices](../../decisions/the-switch.md). Slices have [a limit of the same kind](locked-slice-has-old-caa-checks.md). The rest is as it was written then.

**Found by** the review of [old CAA checks after a lost quorum](old-caa-checks-after-a-lost-quorum.md), and shown in the simulator.

**How it showed.** All operators stop for nine hours as they vote. They return, and finish the batch on CAA checks from before.

**Cause.** A yes's age is taken at the cut, and an entry is issued at the fifth signature.

**Why no fix is possible.** Let three honest operators sign a window while its checks are fresh, and then let all stop for nine hours. Each signs one window for a batch, so no other can ever have five signatures.
A fourth can then only sign, which issues on old checks, or refuse, which ends the log. Checking CAA again first changes nothing: if a site has come to forbid it, those are still the two choices.
Signing a second window instead gives two heads, since the other four may have signed the first, and two of them may lie. Another round before the signatures only moves the moment.

| Option | Judgement |
|---|---|
| New reports, while nothing is locked | It leaves the case above, and earlier releases take a second report for a lie |
| Propose the newest reports | It helps only if three had not reported. The others' cut is ready before those have checked CAA again |
| Let a signature expire | Verifiers compare its time with nothing, and the batch could then never be published |
| Check CAA afterwards, and revoke | The entries are still issued. The operators can do this by a decision, and the runbook says so |

**What was done.** The warning was logged at the decision, so an outage between that and the signatures left none. Each operator that signs late, before there is a quorum of signatures, logs it.
[Five minutes](carried-yes-outlasts-its-hours.md) are allowed for the close. A usual batch has checks of about two hours at most, so the outage must last for six.

**Tests.** `TestASignatureLongAfterTheReportsIsLogged`. `TestAnOutageJustAfterTheReportsIssuesOnOldCAAChecks` was expected to fail.

**Checked again.** The argument holds, and needs less: with three honest signatures, two liars can finish the batch at any later time, whatever honest operators then do.
Only the part of the gap before a lock could be closed, which is what the test stages. That needs second reports, and would leave the bug.
