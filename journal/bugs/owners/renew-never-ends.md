# Under cron, a cut-off host expired while every run exited with 0

**Found by** an independent test of the owner's tools. The first run that was due never ended, and each later one said `busy`.

**Cause.** There was no default timeout, and a busy site was never urgent.

**Fix.** A run stops after three periods, or a minute if that is longer. A busy site is judged like any other.

**Test.** `TestARunEnds`, `TestUrgencyGoesByWhatIsServed`.

**Cost.** A run that needs longer is finished by the next, or needs `--timeout`.
