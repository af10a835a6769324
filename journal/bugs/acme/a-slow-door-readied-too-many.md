# A door that sealed slowly let too many orders become ready

**Found by** a model-run overload, in which [604 finalizes got 503](../../decisions/a-door-in-a-burst.md#past-the-limit) though the door holds orders back for want of seals.

**Cause.** The hold had two leaks. It always allowed 64 orders to await a seal. And it always let one more become ready, which was meant as a probe, but was granted at each review: four a second.
A door that sealed fewer than that gathered a queue at finalize, where stock clients wait for 25 s.

**Tried, and undone.** Sixteen could await a seal with none to show. With no room, two became ready in five seconds. Forty-eight ready orders took no room, so clients that never finalize held up no more than before.

| Owners at once | Seals a second | Lost before | After |
|---|---|---|---|
| 600 | 5 | 0 | 0 |
| 200 | 2 | 151 | 0 |
| 100 | 1 | 76 | 0 |
| 200 | 1 | 176 | 31 |
| 60 | 0.5 | 48 | 48 |

Those are seven servers on a simulated clock. Real processes, with two dead and on a busy machine, showed no sure gain.

| Fault | Lost before | After |
|---|---|---|
| A disk of 1 s | 211 of 900, and 0 in a repeat | 0 |
| A disk of 1.3 s | 59 | 1 |
| Across a close, two loads of 360 | 74; 196 | 179; 149 |
| Links of 2 s | 149 of 900 | 213 |

That cure [let stuck orders stall a door](stuck-orders-stall-a-door.md) at five orders a second, beside one liar or one slow disk. This bug needs a door that seals under four a second, so it was the one to keep.
The fewer probes alone, with 64 places, still lost 76 of 100, and stalled the door too.

**Still open,** but not for certbot, lego and dehydrated, which [now wait](a-slow-door-ends-stock-clients.md). `TestKnownBugADoorThatSealsOneOrderASecondLosesOwners` and `TestKnownBugADoorThatHardlySealsLosesOwners` show it. A smaller backlog is safe only once a door can tell a stuck order from a slow one.

**Cost.** None, since the cure was undone.
