# Review of renouncing, and of numbered searches

One reading of the product code's changes in 1995c2a5, as far as `upgrade/settle.go`, and of those in `protocol/order` and `acme/runner` from f9ef1eb7 to 6391b7f6, by one who wrote none of them. It found no wrong answer.

- Five renouncers and five validators share an honest operator, and one renounces only after the batch of its last yes has closed.
- A search hears only answers with its own number, and the numbers start at random in each run.

## Left as they are

Neither has a test.

- Once the grace is over, one examination of a held order at which an operator has no pass can make it renounce, even if the cause would have passed. Beside two liars that can end an order which could have been issued.
- The ACME server does not read `last_chance_passed`. So an order whose key is listed while its entry is short seems to stay `processing` until it expires.

## Seeds

At 6391b7f6, `--amend --revoke` passed seeds 1 to 1,500, and with `--outage` 1 to 200. Those are CI's, and not new. The simulator does not run `operator/upgrade`. The later changes that look for more passers were not read.
