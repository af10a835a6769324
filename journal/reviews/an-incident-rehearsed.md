# An incident rehearsed

A reader who wrote none of it followed the incident page on seven operators, each with a worker, with certbot 2.1, lego 4.9 and 24 loops of `lantern request`.
The two cores were busy, so that came to a few owners a second. Every command worked as written. The reader then tried to break the halt, the trail and the witnesses, and read their code.

## Found, and fixed

| Fault | Cure |
|---|---|
| A check from before a halt, or during it, gave a certificate after the resume | [A resume voids it](../decisions/halting.md). `TestNoCheckFromBeforeAResumeGivesAFirstEntry` |
| `lantern halt` did not halt if the audit trail could not be read or written | It halts, and says that the line is missing. `TestABrokenTrailStopsAResumeAndNoHalt` |
| Copies with different reasons were only "not the same" | The error gives both reasons |
| The runbook for a lost disk ended a halt, and did not say so | It says to halt again |
| The manual did not say that certbot 2.1 shows a halt as `can't set attribute`, that it and lego 4.9 never see a notice, that owners must be told when renewals start, or that the trail must not be rotated | It does |

The halt's drill demanded that two orders from before the resume get certificates. It now demands that they are refused with the reason, and that a new order succeeds after one resume.

## Tried, and sound

- Three halts through the one URL and workers: a 503 with the reasons, also when one of the three was then killed.
- Two halts and one paused operator: no certificate, and issuance again at the first resume. Two lego orders were refused for their voided checks, and two more failed at the paused operator's own worker.
- A native request that was checked in a halt: the three visited its site again within two seconds of their resumes, and it was issued. `TestANativeRequestIsCheckedAgainAfterAResume` has that.
- A lost disk in a halt: `init`, `halt` and a start keep issuance halted, and its resume lets certificates through.
- A decision that was drafted and signed before reasons existed is enacted. A changed, removed or hostile reason voids the signatures, and is printed escaped.
- litewitness: registration from the manual, an empty log, and a file with CRLF.
- Bad reasons, entries, certificates, lists and witness files, and the last three as people save them. Each is read rightly, or refused with its cause.
- `lantern explain` takes 50 ms on 200,000 entries with no observations. It reads one batch's observations twice for an order, which was not timed at full size.
- A new consortium's start, by reading: all that asks for the upgrade's beginning finds it set.

## Left

- `lantern find --from`, with a time before the log's first slice, says that it no longer has times so old. Its list is right.
- With one of three resumed, an order that was checked earlier waits, and is refused only when all three have resumed.
- A request that an upgrade still holds is refused after three resumes, as an order is. That was not tried.
- The simulator has no halts.
