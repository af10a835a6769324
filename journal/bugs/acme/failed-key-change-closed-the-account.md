# A key change that had failed closed the account after another

**Found by** a model-run test of accounts under cuts. A change got 503 at a door that was cut off with one peer. The owner changed to another key elsewhere, and was deactivated when the cut ended.

**Cause.** Nothing recorded which of two changes had been confirmed.

**Fix.** [Operators back one change](../../superseded/one-change-of-a-key.md), and drop the others once five do. One that still has two asks a quorum before it calls the account deactivated.
A liar with a stolen former key can no longer close the account by a change, so the simulator's rule `copied` has lost that excuse.

**A mistake on the way.** The dropped key spread through the feeds, and became an account of its own. A successor is now copied only with the change that names it.

**A hole in that.** With two operators down, a model-run test got one 401 for the confirmed key. The door's quorum had four backers, and a fifth that had only the failed change.
A question now stays open while three back a disputed change, and the door offers that change to the rest. Only asking them again left 3 of 10 seeds waiting 20 s for a feed.

**Tests.** `TestAQuestionOutlastsADisputeThatIsAboutToBeSettled`, `TestAFailedChangeDoesNotCloseTheAccountAfterAnother`, `TestAConfirmedChangeOutlastsEveryDiskAndAThiefsChanges`, `TestADeactivationIsNeverDropped`.

**Cost.** A key change takes two more round trips, 84 more messages, and a few more writes at each operator: 0.45 s on loopback, where it took 0.16. Records have a new bit, and a new tail on disk.

[Two changes that both got 503](two-failed-key-changes-closed-the-account.md) still closed the account.
