# An ACME order got its receipt and was then rejected, when one of five passers died

**Gone.** Such receipts were deleted in [the switch to slices](../../decisions/the-switch.md). An order that only five passed still needs each of them, which [has no cure](../../../docs/design/threat-model.md#limits-that-have-no-cure). The rest is as it was written then.

**Found by** an independent check of the clients' record. Of 53 orders with receipts, 2 were rejected and 51 had no certificate.

**Cause.** Any five operators can hold a request, and only its passers can say yes. The door guessed at that from pings.

**Fix.** The receipt is shown once five yeses are known. The pings are gone, though operators still answer those of earlier releases.

**Tests.** `TestNoReceiptBeforeFiveYeses`. Another showed what was left open.

**Cost.** Finalize takes one more round of verdicts, and the door looks up the request a few times.

**Left open then.** If one of just five validators dies after its yes, the certificate waits for its signature. The five that checked must sign, and the client has taken its response down.
Waiting without bound for a sixth passer would let two operators that are down stop ACME. The bounded wait stays: with one operator down and one slow, it costs each name up to the challenge's deadline, 72 s.
