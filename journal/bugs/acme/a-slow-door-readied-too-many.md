# A door that sealed slowly let too many orders become ready

**Found by** a model-run overload, in which [604 finalizes got 503](../../decisions/a-door-in-a-burst.md#past-the-limit) though the door holds orders back for want of seals.

**Cause.** The hold had two leaks. It always allowed 64 orders to await a seal. And it always let one more become ready, which was meant as a probe, but was granted at each review: four a second.
A door that sealed fewer than that gathered a queue at finalize, where stock clients wait for 25 s.

**Fix.** Sixteen may await a seal with none to show. With no room, two become ready in five seconds. Forty-eight ready orders take no room, so clients that never finalize hold up no more than before.

| Owners at once | Seals a second | Lost before | After |
|---|---|---|---|
| 600 | 5 | 0 | 0 |
| 200 | 2 | 151 | 0 |
| 100 | 1 | 76 | 0 |
| 200 | 1 | 176 | 31 |
| 60 | 0.5 | 48 | 48 |

Those are seven servers on a simulated clock.

**Test.** `TestADoorThatSealsOneOrderASecondLosesNoOwner`.

**Cost.** If each seal takes over five seconds however few there are, a door finalizes a quarter as many as before.

**What is left.** The hold ends at twice a challenge's time, since its client would soon give up there too. And sixteen are too many below two seals in three seconds: `TestKnownBugADoorThatHardlySealsLosesOwners`.
