# An order in the log was `invalid`, at some operators only

**Found by** an independent check of the clients' record. A signer was away for 35 s after the order's second batch. The certificate verified, and the order was `invalid` at its door and `valid` at six others.

**Cause.** A poll stored `invalid` on one disk, 30 s after the second batch. A signature can come at any time, so that rule contradicts one outcome everywhere.

**Fix.** The rule is gone. Every answer follows from the log, and such an order is `processing` until it expires. It is then `invalid` with the missing signers, or gone if they have come, so it never turns `valid` afterwards.
A status that cannot be read ends nothing.

**Tests.** `TestOrderWaitsForAMissingSignerUntilItExpires`, `TestOperatorThatCannotReadAnOutcomeEndsNoOrder`. The checker forbids `invalid` for an entry before the order expires, and demands an end within a period of the last signature or the expiry.

**Cost.** A client whose fifth validator never returns waits until its own time-out, or for seven batches, and not for two.
