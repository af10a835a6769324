# A paused operator held up `lantern request` for a minute after its certificate had come

**Found by** a check of the status page, once: with operator 7 paused, a request had no files 35 s after its batch was published. Its last line was `Operator 7 does not answer; trying another`.

**Wrong guess.** That line points at the status calls, but they cost 8 s at most. The certificate had come, and the wait was in the work that follows it.

**Cause.** `Updater.Refresh` asks until every operator's signature is there. With one paused it never is, so the round waited out the paused source, 15 s. The run refreshes again after each close, and with a period
of 5 s every step that followed found that a close had passed. The poll for a notice and the fetch of the standalone form each asked one operator at a time, and lost 5 s more if they drew the paused one.

**Fix.** Once a quorum of sources have answered, `Refresh` gives the rest one second. The other two start their next call beside a silent one (`pace.Hedge`).

**Test.** `TestAPausedOperatorDoesNotHoldUpTheFiles`, on a simulated clock. From the publication to the command's end:

| | Runs | Least | Median | Most |
|---|---|---|---|---|
| Before | 12 | 15 s | 35 s | 55 s |
| After | 120 | 1 s | 1.5 s | 6.5 s |

On real processes, with the same period, the whole command took 21 s and 20 s before, and 7 s and 6 s after.

**Cost.** A signature that only one slow source has waits for the next refresh. A certificate that needs it still causes a round of full length.
