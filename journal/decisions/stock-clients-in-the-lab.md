# Owners who give up

**Problem.** The lab's ACME owners went to another door after any refusal, and a process made only 500 order polls at once at each door.
Time ran from the receipt. So a run in which thousands of real clients would have exited had no violation. Worse, an owner who is refused
at once would have counted as the fastest served, had we only made it exit.

## Who is lost

| Case | Chosen | Not chosen, and why |
|---|---|---|
| A 503, a 429, no answer, or a client's own limit | certbot, lego and dehydrated are lost. Caddy repeats a 5xx twice, and orders again after a minute | Losing Caddy too: its source says otherwise |
| The scenario kills the owner's door | The owner moves by hand, and `moved` counts it | Counting it lost: no operator can prevent it, and it would hide the losses that one can. Excusing any failed connection: an overloaded door resets them too, so only a declared event excuses |
| An owner that is never served | Waits "never" in the percentiles | The time until it gave up |
| Scenarios about faults, and not about load | Keep the lab's own patient client | |

"Receipt or `valid`" is an order's first valid name. lego and dehydrated start names one by one, so the last would measure the order's size.
Each account is now played by one process, since only that one knows whether it is returning. The price is uneven shards when accounts are skewed.

The first run on the release showed the difference: in a small flood, 189 of 800 good owners exited at a 503 from `newOrder`.

## What the owners cost

| RSA account key | A signature |
|---|---|
| Four primes of 512 bits, with math/big | 365 µs |
| **32 primes of 64 bits, in machine words** | 48 µs |

The operator sees only the modulus, so its work is the same. After that the profile is flat: 2.9 ms for an order of 13 calls, of which signing is
a quarter and system calls a fifth, and 0.22 ms for a native request. Writing the JWS by hand would save about a tenth, and was not done. Processes are
added instead, and every wait of the load's own making is reported, so that a run in which it was the limit says so.

## A liar that holds everything

`acknowledge-and-drop` keeps silent inside the operator, so its backlog grows and it soon stops holding. `claim-room` has the operator's own validator
say no at once, so that it is never busy, and shows its peers a second lane with the verdicts left out. That needs no hook in admission, and so outlives
changes to it. Beside two operators with a twentieth of their CPU, the release rejected 3,747 of 9,000 good requests after their receipts; but those two could not even
follow, and batches were up to 55 s late, so the scenario gives them a tenth.

## Workers

A site passed an operator only when one process had shown it every name. With sites beside each worker that never happens for an order whose
names go to different workers, so the judge joins the machines' sets of names.

The balancer resends a call whose worker died or hung. Tried with stand-in workers that only forward, one killed and one paused cost 4 of 300
owners, and the example kept was dehydrated at `badNonce`: the first copy had used the nonce up, and dehydrated does not try again.
