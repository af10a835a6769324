# Over a slow link, the audit called a forked or stale source `ok`

**Found by** an independent test of [an earlier fix](../operating/large-lists-time-status-out.md), with 22 sources, a list of 320 kB and 2.5 Mbit/s.

**Cause.** That fix made the exams patient, but not the survey. The survey timed out in silence, and the exams had nothing to compare with. If only a fork got through, an honest reference was `wrong`.

**Fix.** The survey has the exams' patience and tries, and asks 32 at a time, references first. A source whose view it missed is `unreachable`, or `stale` if it said that it had none, and is not compared later.
If there are other references and none gave a view, a source is not `ok`. Bytes are counted before they are unzipped, and a call that drags on and fails is tried again under the strict timeout.

**Tests.** `TestASlowReferenceIsWaitedFor`, `TestWhatTheSurveyMissedIsNeitherPassedNorBlamed`, `TestADripIsNotWaitedForLong`.

**Cost.** A silent source holds up all exams for three timeouts, and one that drips at 10 kB/s for 10 minutes. A source with no view holds them up for the grace.
A fork that hides from the survey fails without evidence. With every operator down, a mirror is `ok` only if `--reference` names one that answers.

**Also found.** Honest sources were `stale` if a batch came between the tip and the checkpoint, and the slow call had used up the grace. The exam now fetches the windows up to the checkpoint that it got: `TestABatchJustBeforeTheCheckpointIsNoFault`.

**Not taken.** Comparing late views as they come: the order would decide who is blamed, and a source examined early would seem stale.
