# The simulator faulted a newcomer that it had not started

**Found by** `lantern-lab sim --outage --amend --revoke`, seeds 9331469, 9331668 and 9331928: no recovery 3.5 minutes after the faults had ended.

**Cause.** The period was ten minutes, and the first close after an hour's outage recorded an amendment. The run starts a newcomer up to a period after that, which is normally before it is seated.
Here the overdue batches closed within a second, so the newcomer was among those that had to catch up, while the run itself kept it down for 4 to 10 minutes.
In 9331668 two others were stopped for good, so only four of the new policy's operators were running, and the log rightly waited.

The product was not at fault. Left to go on, the same three runs have everyone caught up 1.3, 2.0 and 0.5 s after the newcomer's start.

**Fix.** A newcomer that the run starts late has 30 s from its start, and 15 s for each overdue batch. All others keep their deadline, unless they are no quorum without it.
No fault, delay or draw has changed.

The manual said that a newcomer has a period. It now says that an outage can take that away.

**Tests.** Those seeds, whose traces are the same up to the old failure.

**Cost.** None.
