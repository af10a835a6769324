# New challenges waited behind the last batch's

**Found by** the test that a lying door's challenges hold up no other's, which failed whenever it crossed a close. A review of the tests saw that it had been given a long period, and the fault left.

**How it showed.** For up to a challenge's deadline, an honest door's challenge waited for all that a lying door had queued before the close. In the test, 386 of 400 went first.

**Cause.** The pools rank work by batch, and doors take turns only within a rank. A challenge kept the rank of the moment at which it came. At an hourly period that rank changes 30 minutes after the close.

**Fix.** All waiting challenges of a queue are in one rota, which moves on to the rank of the newest. Putting challenges before every job was rejected: a flood of them would keep jobs from their promised verdicts.

**Test.** `TestLyingDoorsChallengesDoNotKeepAnothersFromItsTurn`, within a batch and across a close.

**Cost.** Challenges that are waiting at that moment go behind what is left of the last batch's jobs, as new ones do.
