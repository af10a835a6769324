# A kill forgot up to ten minutes of what each door had stored

**Found by** an independent test of leads: 165,610 bytes were charged before a kill, and none after it.

**Cause.** The ledger was saved every ten minutes, and at an orderly stop.

**Fix.** It is saved each second in which it has changed.

**Tests.** `TestAKillForgetsNoDoorsBurst`.

**Cost.** One small synced file a second, under load. A kill still forgets the last second's charges.
