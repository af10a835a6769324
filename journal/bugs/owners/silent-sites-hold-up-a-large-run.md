# Silent sites held up a large run

- **Found by** an independent reading of [receipts after verdicts](../../superseded/receipts-after-verdicts.md).
- **How it showed.** With one silent site in each thousand, requests beyond the 16,000th were not sent for as long as those sites were tried.
- **Cause.** Sixteen submissions run at once, and each kept its slot until its slowest site had a receipt.
- **Fix.** A submission gives up its slot once all its open requests are being checked.
- **Test.** `TestSitesThatAreBeingCheckedHoldUpNoOthers`.
- **Cost.** A run may keep up to three calls open for each 1,000 requests, beyond the sixteen submissions.
