# Three operators first

Half of a real CA's validations fail, and three noes settle a request. So four of the seven visits to junk cannot matter.

A parcel's name picks three *scouts* among the operators that are up and signed the last window. The others follow at the first yes. Two liars among
the scouts still leave an honest yes. If no scout speaks, the others go after a time. ACME challenges got [theirs](acme-scouts.md) later.

## With and without

The two builds differed in one line, and ran at the same time on a busy machine. The commit "Give every check its whole time, and every yes its evidence"
is the last without scouts.

| | Without | With |
|---|---|---|
| `overload.toml`'s mix, half of it junk: 50,000 good requests in one period of 120 s, one core each | | |
| Issued per CPU-second of the busiest operator | 777 | 913 |
| Noes given | 328,564 | 183,235 |
| Connections open at one operator, 45 s in | 1,839 | 1,249 |
| Good requests deferred to the next batch | 292 | 309 |
| Worst publication | 0.85 s | 0.68 s |
| `hard-day.toml` at 7%, periods of 60 s, one operator down and one 20 s slow | | |
| CPU-seconds of the five sound operators | 103 to 108 | 95 to 100 |
| Good requests deferred, of 52,506 | 3,682 | 4,149 |

Neither rejected a good request. **Kept**: 17% more from a core, a third fewer sockets, and dead sites are bothered less. The second run is the idea's worst
case. The slow operator scouts half of the parcels, so their third no is late, and a period of two time-outs leaves little room to wait for it.

The price is one more round between operators before five have said yes. To win some of it back, a follower checks all of a request's names at once, ahead of
requests that may be junk. And a rejection now usually shows three operators' reasons, not seven.

## How long to wait

| Rule | Verdict |
|---|---|
| A few seconds | Not built. Silence is the costly junk, and takes 30 s to show. |
| Two time-outs, but not into the last 10 s before the close | Tried, and measured above. Under load the scouts had not started when it ran out. And the silent sites of each period's last 40 s were visited by all, which used up the sockets on `hard-day.toml` at full size. |
| Three time-outs and the operator's own backlog, up to a quarter of a period past the close | Kept. One scout is honest, so a good request hardly ever waits for the timer, and junk is in no hurry. With time to spare, nothing waits in the last 3 s before a close. |

With the last rule and the door's reserved room, `junk-overload.toml` issued 4,600 to 5,600 of its good requests, against 3,500 to 3,600.

## Noes that are not final

Three time-outs do not settle a request, since a retry may pass. But no fourth verdict can change the outcome until one does, so the followers wait for that.

**A wrong guess:** that a check which had already gone to the validator could stay there as spare work. Spare work starts whenever the queue is empty for a
moment, and a silent site then keeps its socket for the whole time-out. Such a check is now taken back, and given again if a scout changes its mind.

## An operator that dies

Two of the followers put a parcel behind the rest of its batch, and stop being urgent once five have said yes. Those five used to be counted among the last
window's signers, dead or alive. When one died, its yeses still made requests look done, and they were entered with only four who could sign. An operator now
leaves the count as soon as it is missed. It comes back only every few seconds, since each change costs a pass over all checks, and a liar could come and go.
