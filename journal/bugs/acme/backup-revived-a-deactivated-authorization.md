# A door's backup revived a deactivated authorization, and its order was issued

**Found by** a model-run test of ACME orders. The door came back from a copy that was made while the order was `ready`.

**Cause.** Only the door stored the deactivation.

**Fix.** Five operators now store it before the client gets its 200, by a new message. It outranks an operator's own pass: merely dropping the results would not do, since the backup has each operator's `Pass`.
A door that asks about an order after a start is reminded, and believes three peers.

That at first left out orders that were finalized or had failed, so a backup gave their accounts back the right to revoke. Five now store those too. Beside a finalized order it is only a mark, since the pass may yet be needed for its entry.
The door must say that it is finalized: a first form let the message overtake the request, and the order was refused. A door asks its peers before it shows such an authorization from an earlier life.

**Tests.** `TestADeactivationOutlastsItsDoorsDisk`, `TestABackupRevivesNoAuthorizationDeactivatedAfterItsFinalize`.

**Cost.** A deactivation takes 200 ms more, and gets 503 without five operators. `3e43c57d` drops the message, which has packets of its own, so that also holds until five are upgraded.

**A hole in that.** A model-run test of the fix read the authorization while two of the four peers that had stored the deactivation were down. Two reminders were too few, and the door never asked again.
Its question now stays open while those that remind it and those that are silent make three. The call gets 503 until one of them answers. Test: `TestABackupRevivesNoAuthorizationWhileTwoThatRememberAreDown`.

A model's review found that a second poll, while the first was open, heard no peer's reminder and said `ready`. Each search now gets them: `TestASecondPollRevivesNoAuthorization`.

**Fixed** since, with all that was left: [a restored door knows that it is one](../../decisions/a-restored-door-knows.md). The mechanism above is gone, and `internal/acme/restored_test.go` has the tests that took the place of these.
