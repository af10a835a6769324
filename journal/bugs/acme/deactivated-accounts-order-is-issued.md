# An order with a receipt is issued after its account is deactivated (a limit)

**Found by** a review against RFC 8555, section 7.3.6, by which a server should cancel what is pending.

**Cause.** A receipt follows five yeses. They are signed, and lie in their operators' lanes.

**No fix** within format 2. Any report may carry those five, and every release includes a request that has them. Accounts are no input of the tally, and each operator's copy differs, so one that consulted its own would compute another batch.
An operator that took its yes back would fork its lane, which is evidence of a lie. To hold the yeses until the close would hold the receipt too, and only move the race there.
To revoke the entry needs a statement that the owner has not signed. The owner can revoke it with the certificate's key, or by control of the names.

Nor could the operators revoke it on the deactivation alone. That has no date, so it would serve against all the account's earlier certificates, which RFC 8555 leaves valid.
A new format, with deactivations in the reports, could narrow the hour to the seconds of a close. It would make every ACME receipt conditional, and was not built.

**Tried again,** with the operators' protocol free to change. With slices the acknowledgement is the entry itself, so nothing acknowledged is still pending, and the hour shrinks to the seconds between an endorsement and its slice.
Ordering deactivations in slices would close even those, and make accounts agreed state that grows for ever. It is now a limit of the threat model.

**Test.** `TestAnAcknowledgedOrderOutlivesItsAccount`.
