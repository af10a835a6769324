# One silent request, and its neighbours' promises

`ci/junk-overload-native` with seed 2 rejected about 17 good requests after their receipts. Each had yeses from the same four operators, and no verdict from the other three.
[the-line.md](../decisions/the-line.md) has three guesses that failed.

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

Beside a slow first name, a request starts only as many names as a sixteenth of the connections. The rest follow when one passes. With the default connections that is still all of them.
`TestSilentRequestOfManyNamesDoesNotKeepItsHostFromOthers` shows it on a fake clock: before the fix its neighbours wait 11.1 s.

| Build | Seed 2: rejected after a receipt | Seed 1 on two cores: rate under overload, against the best (the bound is 90%) |
|---|---|---|
| Before | 17 alone; 21, 36 and 11 with three consortia on six cores | 95%; 94%; 96% |
| All start early, ranked behind the batch's first attempts | 0; 0; 0; 0 | 84%; 88%; 92%; 73% |
| **A few start early** | 0; 0; 0, on two cores each | 102%; 101% |

The second row was the first fix. By reading, it lost because a good request on a host slower than 500 ms had its names ranked last too, where they used up the operator's room.
With six consortia on six cores it also rejected one request in each of two runs, which was not traced. `slow-sites` issues 917 with the last, and rejects none.

Never starting names early was not tried. It would lose slow sites with several names, whenever the time-out is near half a period.

An owner whose first name passes, and whose other 99 are silent, still ranks as begun. With the default connections one host has 5,250 slots, so that takes over 50 such requests at once (by reading).

## ACME's wrong rejections were the scenario's

`acme-reissue`, cut down to a period of 20 s and starved of CPU, rejected 3 to 7 of 24,000 good orders. In a traced run all five were of the class `slow`, and became invalid
at a challenge, before any receipt. That class answers in up to 20 s, and the shorter period had made the time-out 10 s, so the reasons were true.
With its latencies cut to a third, as the period was, the same run rejected none. The lab's "wrongly rejected" counts orders that fail a challenge too, so it does not imply a receipt.

Not explained: one false reason in such a run, a `redirect` site that timed out while the lab's own process was up to 7 s behind; and 2 of 360,000 on separate machines, at a period of 60 s.
A run at that period, with the slow, throttling, truncating and twice-lying classes made 10 to 50 times as common, rejected none of 5,000.
