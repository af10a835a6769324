# Former operators ended a restored door's recovery

**Found by** [reading](../../reviews/review-of-restored-doors.md), and shown in a test of the order machines. It was not staged on real processes.

**Cause.** A door took its members from its log, which a restore makes old too. Two operators that had since left, and two that had missed its commit number, made four answers. A deactivated authorization was then `pending` again. Retired keys could have answered likewise.

**Fix.** No answer counts until the log is past the newest amendment that the door knows of, or is known to be current. Calls wait for that anyway.

**Test.** `TestOperatorsThatHaveLeftEndNoRecovery`.
