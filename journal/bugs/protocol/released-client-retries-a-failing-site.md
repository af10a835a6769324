# A released client retries a site that one or two operators fail

**Gone.** The code that had this fault was deleted in [the switch to slices](../../decisions/the-switch.md), and its test with it. The rest is as it was written then.

**Found by** an independent test of [receipts after verdicts](../../superseded/receipts-after-verdicts.md).

**How it shows.** One or two operators say no, and too few others are up for five yeses or three noes. The request lapses with no receipt. The clients of `0c3b93c` and `e9294e5` count only requests with receipts
towards their three tries, so they go on until their `--timeout`. They get the certificate if enough operators return. This release's client shows the noes and stops.

**Why no door can cure it.** It sees the same verdicts if the site is good, two liars say no, and an honest operator is slow. Those clients stop only after receipts, or at a refusal.
A receipt would be broken in that second run, and a refusal would let two liars end a good order that a new request completes.

**Test.** One showed the door's side, and ran no released client.
