# An old yes hid its author's no, and a close waited for nothing

**Found by** the simulator: `--outage`, seed 400001.

**How it showed.** After an outage of nine hours, one operator reported a whole `patience` after its last CAA check had ended. The batch came after 83 s, against a bound of 80.

**Cause.** That operator forgot the old yeses as soon as it had a quorum. Milliseconds later a peer that had restarted said its old yeses again, and they counted until the next look at the dates, five minutes on.
The peer then checked CAA again and said no, as did this operator. Two noes of four settle a request, so the third operator dropped its check.
But yes beats no, so this operator saw one no and a missing verdict. It took that for arrears, and waited.

**Fix.** An old yes that comes late is [never counted](old-yes-ends-the-wait.md).

**Test.** `TestAnOldYesThatComesLateIsNeverCounted`, and the planted bug `old-yeses-linger-after-an-outage`.

**Cost.** None.

**What failed.** Widening the simulator's bound, which only hid the wait. Then looking at the dates every five seconds, which left one step in which the yes counted.
