# A liar stopped the others repeating a deactivation

**Found by** a model's review of [the reminders](restores-in-turn-lost-a-deactivation.md). A peer that made up 4,096 deactivations pushed out the true ones. So did a flood at any door.

**Cause.** All reminders shared one list, which dropped its oldest.

**Fix.** Each source has its own list, and the lists take turns. A deactivation that is stored here counts against its front door, and one that is only reported against the peer that reports it.

**Test.** `TestALiarCrowdsOutNoReminder`.

**Cost.** Up to 4,096 reminders in memory for each operator, where that was the total. The links carry no more.

**What is left.** A flood at the order's own door still does it, as a test showed. A share for each account would not help, since a stranger can have many.

**Fixed** since, with all that was left: [a restored door knows that it is one](../../decisions/a-restored-door-knows.md). The mechanism above is gone, and `internal/acme/restored_test.go` has the tests that took the place of these.
