# A request that was interrupted while it was checked was never collected

- **Found by** an independent reading of [receipts after verdicts](../../superseded/receipts-after-verdicts.md).
- **How it showed.** A run ended before the receipt, and the request was issued all the same. The next run made a new one, so a timer whose `--timeout` is shorter than its site's check never had a certificate.
- **Cause.** The client replaced every old request without a receipt, and did not ask what had become of it.
- **Fix.** It first asks the operators for the status of old requests, in bulk. One that any of them has, and has not rejected, is awaited.
- **Test.** `TestRequestThatWasInterruptedWhileItWasChecked`.
- **Cost.** One status call to each operator for each 1,000 old requests, of up to 3 s if no quorum answers. Those requests are then replaced, and may be issued twice. A liar can put a replacement off until the others have denied the request.
