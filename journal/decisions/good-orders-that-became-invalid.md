# Good orders that became invalid

**The question.** In a run of dae14858 at 1,550 orders a second, one operator was cut off and another had no power, both for five minutes. 309 good orders became `invalid`, and were made again. Was that a wrong answer?

**No.** They were the orders whose challenges were under way at the cut-off door when it lost its peers. That is inferred, since the large run kept no reasons, but a small one matches it closely.

The lab counts an order that is invalid at a challenge, at finalize or afterwards. It makes another only if the problem blames the CA, and the client is Caddy or its door is out. All but one owner got a certificate, so nearly all of the 309 were of that kind.

The small run was `reissue.toml` with `sizes = [6000, 6000]` and `around = "3m"`, and both events from 150 s before the close for five minutes, under `scenarios/spread.sh`.

| | Large run | Small run |
|---|---|---|
| Good orders a second | 1,550 | 33 |
| Became invalid | 309 | 6 |
| That is the load of | 0.20 s | 0.18 s |

All six were at the cut-off door, at a challenge, and 144 s after the cut. That is twice the time that a challenge's answers may take, after which `concludeIfEnough` in `internal/protocol/order` gives up. None came from the close, from the door that lost power, or from a sound door. Each had this problem, with status 500:

> serverInternal: 1 of 7 operators passed it, and 5 must. Passed at 3. No result from 1, 2, 4, 5, 6, 7. Too few operators could check, which is the CA's fault: try again later.

That is true, and blames no site. None had been finalized, and the account is not charged for a failure. It costs its owner a run, so [`first_try`](owners-with-one-url.md) counts it as lost with its door.
The report now has `invalid_by`, so that the next such count comes with its problem, step and door.

**A trap on the way.** A first try, in one process, had five such orders and then many that were invalid with `connection`. The lab had run out of open files, and its sites with it.
During a `partition`, the relay kept every connection that an operator tries until the cut ends: about 50 a second from the one that is cut off, and 8 from each of the others. That is [fixed](../bugs/testing/a-cut-relay-kept-sockets.md).
