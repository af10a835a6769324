# One silent request, and its neighbours' promises

`ci/junk-overload-native` with seed 2 rejected about 17 good requests after their receipts. Each had yeses from the same four operators, and no verdict from the other three.
[the-line.md](the-line.md) has three guesses that failed.

## The trace

A throwaway build logged each check at each operator: its need, its cohort, and when each step was queued, started and done.

- The requests were from many parcels, and not from one. What they shared was the busiest host.
- At the three operators they were urgent, and their lookups were done within 70 ms. Their visits then stood at that host's gate for 13 s, until the request's last close.
- The gate was full: 43 visits, which is half of the pool. In those 13 s one request had about 90 of the host's turns. It had 100 names, and was silent.
- The three operators were that request's scouts. That is why it was always the same three.

A request's first name goes alone, so that junk costs one visit. But with under three time-outs left, a slow first name lets the others start, or a slow site could not finish.
Every name after the first was ranked as *begun*, which was meant for requests of which a name has passed. So 99 silent names went ahead of all fresh work at their host,
in waves of 43 that each took the whole time-out. With a period of 10 s, two waves are all that a request has.

## The fix

Such names now rank with the retries, behind the batch's first attempts. A neighbour waits for at most the wave that is running.
`TestSilentRequestOfManyNamesDoesNotKeepItsHostFromOthers` shows it on a fake clock: before the fix its neighbours wait 11.1 s.

| Seed 2, three consortia at once on six cores | Rejected after a receipt | Good requests issued |
|---|---|---|
| Before | 21; 36; 11 | 3,794; 3,834; 3,849 |
| After | 0; 0; 0 | 3,855; 3,799; 3,853 |

Two other ways were weighed, and not built. Never starting the other names early would lose slow sites with several names, whenever the time-out is near half a period.
Sending them to the pool for silent names would keep a slow site's names in its few slots after the first has passed.

An owner whose first name passes, and whose other 99 are silent, still ranks as begun. With the default connections one host has 5,250 slots, so that takes over 50 such requests at once (by reading).

## ACME's wrong rejections were the scenario's

`acme-reissue`, cut down to a period of 20 s and starved of CPU, rejected 3 to 7 of 24,000 good orders. In a traced run all five were of the class `slow`, and became invalid
at a challenge, before any receipt. That class answers in up to 20 s, and the shorter period had made the time-out 10 s, so the reasons were true.
With its latencies cut to a third, as the period was, the same run rejected none. The lab's "wrongly rejected" counts orders that fail a challenge too, so it does not imply a receipt.
