# Two liars that claim room and say no got most receipts rejected

**Found by** the simulator, and shown on real processes by an independent test with liars. Beside one slow operator, 263 of 298 good requests were rejected after their receipts.

**Cause.** Four yeses and the liars' two noes are five verdicts, so the fast operators went on holding, and a receipt was only five holds.

**Fix.** A front door gives the receipt [after five yeses or three final noes](../../superseded/receipts-after-verdicts.md). The other requests lapse with no receipt, and their clients make new ones.

**Tests.** `TestLiarsThatClaimRoomAndSayNoBreakNoReceipt`, `TestReceiptWaitsForTheVerdicts` and `TestRequestThatExpiresWhileItIsChecked`.

**Cost.** A receipt takes as long as the fifth check. Such liars can still make good requests lapse while the demand outruns the slow operator.

**Not taken.** Slowing the holds for a request with two noes. A site that lies to two operators could then halt the consortium.
