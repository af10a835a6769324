# Restores in turn lost an authorization's deactivation

**Found by** a model-run test of the runbooks. A ready order's authorization was deactivated. All seven were restored from earlier backups, one at a time, and the order was issued. With only the door restored, the authorization read `valid`.

**Cause.** [Five store a deactivation](backup-revived-a-deactivated-authorization.md), but nothing gave it back to one that had lost it. A door asked about an authorization only if its order had ended.

**Fix.** While only a deactivation keeps an order from its certificate, each operator repeats it to the others every 2 s. They believe the door, or any three. No message is new. A first form kept what to repeat only in memory, so a stop of all seven ended it. The store now marks such orders. It also went only to and from the door, and a model-run test lost it with that down. A door also asks before it shows a valid authorization of an open order from an earlier life.

A model's review found that one order of long names could so take 240 kB a second of each link, and that a peer paid for reminders which nobody stored. They now take 4 kB a second at most, and only what is stored is charged: `TestRemindersOfALargeOrderTakeLittleOfALink`, `TestAPeerPaysNothingForRemindersThatAreNotStored`.

To have every start survey its open orders would need an index of them, and a question for each abandoned order.

**Tests.** `TestADeactivationOutlastsEveryOperatorsRestoreInTurn`, `TestADeactivationOutlastsRestoresAfterAFullStop`, `TestADeactivationOutlastsRestoresWhileItsDoorIsDown`, `TestOnlyThreePeersOrItsDoorDeactivateAnAuthorization`, `TestARestoredDoorShowsNoDeactivatedAuthorizationOfAnOpenOrderAsValid`.

**Cost.** 48 small messages in 2 s for each such authorization, and at most 32 authorizations at a time, until the order expires. After a restart, the first read of such an authorization takes a round trip.

**What remains.** An operator repeats at most 4,096 [for each door](a-liar-crowded-out-reminders.md), which takes four minutes, or hours if a stranger fills them with large orders. Restores that follow each other faster can still lose one. A restored door with no quorum still shows the authorization as valid, since a 503 would lose good open orders, as a test showed. What only the door knew, such as a failed challenge, still goes back with its disk.

**Fixed** since, with all that was left: [a restored door knows that it is one](../../decisions/a-restored-door-knows.md). The mechanism above is gone, and `internal/acme/restored_test.go` has the tests that took the place of these.
