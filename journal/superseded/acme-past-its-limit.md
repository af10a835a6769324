# ACME past its limit

**The problem.** Offered more than they can do, ACME doors should go on issuing at their best rate. They did not. This entry has what was tried
first. All runs are `acme-reissue` on separate 8-core machines with four workers each, a 60 s period, and one run of each build.

| Build | Good orders offered a second | Entries in the first and second batch |
|---|---|---|
| Clients take a lock in turn (0fac6fe) | 5,000 | 201,602 and 173,124 |
| Clients' calls pass in groups, on one goroutine (2700bb8, in 21b53b4) | 5,000 | 160,418 and 17,802 |
| The same, and a poll that cannot be held is answered 5 s late (00e8f36) | 6,250 | 108,321 and 46,822 |
| The lock again (7c331b7) | 6,250 | 170,003 in the second; 166,068 good ones in the first |

**The wrong guess.** In the first run thousands of goroutines waited for the orders' lock, so we took that for the bottleneck and removed it.
It was the brake. With the lock, the busiest door had answered 377,000 polls of authorizations after 75 s, and 60,000 finalizations. Without it, 765,000 and 46,000.
A backlog brings polls, polls that pass quickly take the CPU, and the backlog grows. Calls that wait for the lock cost nothing, and once they fill the listener's budget,
new ones get a 503 at the worker. That is crude, and loses those clients, but the rest finish.

**The second wrong guess** was that late answers would then break the loop, since they do for polls of an order. The door still answered 702,000 polls.
That run had a quarter more load than the one before it, by a slip, and the owners' machines were full, so it shows only that this is no cure. It was taken out (8163ed6).

**Why the line does not prevent it.** In the third run the ACME line was empty and showed room for 6,322 names, while 150,000 orders had had their turns and 31,000 had been
finalized. Its room follows the challenges that the validator *starts*. With workers, starting is cheap, and the core's serving of calls is what runs out. The line cannot see that.

**With no workers** it is worse, since serving and checking share the CPU. These are from fa898aa, which had the groups, and were stopped early:

| Scenario | Good requests a batch | Entries | Published |
|---|---|---|---|
| `hard-day`, 8 cores | 250,000 | 54,266 and 78,844 | 0.81 and 1.16 s |
| `flood`, 2 cores, while 9,000 junk orders come each second | 10,000 | 1,869, 2,487, 2,381 and 1,635 | up to 5.6 s |

On `hard-day` 7,574 of the busiest door's 10,900 connections were new orders that were being held. That left no room to hold the polls of orders under way, which
came back at 7,000 a second. Work that has begun should outrank work that has not, and here it is the other way round.

[The entrance](../decisions/acme-entrance.md) and [the scouts](../decisions/acme-scouts.md) came of this.

**What we meant to try next.** Clock new orders by the orders that *end* at this door, as holds are clocked by verdicts. Let held new orders have only the room that polls leave.
Keep the place of a waiting order at its worker, so that its polls never reach the core.
