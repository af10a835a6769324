# A door's backup revived a deactivated authorization, and its order was issued

**Found by** a model-run test of ACME orders. The door came back from a copy that was made while the order was `ready`.

**Cause.** Only the door stored the deactivation.

**Fix.** Five operators now store it before the client gets its 200, by a new message. It outranks an operator's own pass: merely dropping the results would not do, since the backup has each operator's `Pass`.
A door that asks about an order after a start is reminded, and believes three peers.

An authorization that is deactivated after its order was finalized, or has failed, is still stored only by the door. A backup can so give its account back the right to revoke by it, until the order expires.

**Tests.** `TestADeactivationOutlastsItsDoorsDisk`.

**Cost.** A deactivation takes 200 ms more, and gets 503 without five operators. `3e43c57d` drops the message, which has packets of its own, so that also holds until five are upgraded.
