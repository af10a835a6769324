# A key change got orders rejected whose finalize was accepted

**Found by** an independent test of ACME. With no fault, half of the orders that were being finalized during a key change got a receipt, and were then `invalid`.

**Cause.** Each verdict asks whether the signer is the present key. It must: a JWS has no date, so an early finalize looks like a thief's.

**Fix.** A key change waits for the account's finalize calls at its door, which [end with five yeses](receipt-with-too-few-yeses.md), and later ones wait for it. An unsent request of a former key is kept back, and a repeated finalize replaces its proof.
A second look at CAA does not ask about the signer again, unless the account is deactivated.

**Tests.** `TestKeyChangeWaitsForAFinalizeAtItsDoor`, `TestOrderThatHasNotLeftIsFinalizedAgainByTheNewKey`, `TestKeyChangeDoesNotStopAYesFromBeingRenewed`.

**Cost.** A key change may take 10 s more.

**What is left.** A finalize that races a key change at another door can be rejected, with no receipt. Only agreement on accounts would order the two.
So can [one that is stuck](key-change-rejects-a-stuck-order.md) at the same door.
