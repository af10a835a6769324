# One hung operator kept new entries from every mirror

**Found by** a model-run test of mirrors and readers. They lacked entries for up to 174 s, again and again.

**Cause.** A source that had not been measured for a minute was asked first, even if it had never answered, and its timeout doubled with each failure.

**Fix.** A source that is failing, or has never given a tip, is asked last. The poll of its tip restores it. So a source that is asked early has only the first timeout, 10 s.

**Tests.** `TestASourceThatHangsHoldsUpNoEntry`.

**Cost.** None.

**Left out.** Preferring the source that showed the slice. A liar shows it, and then hangs.
