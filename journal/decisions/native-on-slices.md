# Native requests on slices

**Problem.** With holds gone, nothing told the operators to check a native request, and nothing bounded what a door let in.
ACME's asks would have cut 11 minutes of retries to 70 s, and tried all of a junk request's names at once.

**Chosen.** A machine of its own, `protocol/native`, with three messages: ask, answer and drop. It shares the rule for passes (`protocol/passes`) and the line with ACME.

| Question | Options | Why |
|---|---|---|
| Is the proof checked at the ask? | There and at endorsement; **only at endorsement** | No verdict depends on it, and the ID leaves it out. Junk then costs six operators no signature check. The price: a failure counts against an account only at a door that has seen its proof |
| Is a no kept? | Always; **only if the request has a challenge** | A revocation has no salt, so a liar could ask before its owner had a warrant, and leave a no for it |
| Who pays for a result? | The first door; **every door that asks** | A liar could ask first, and then push the result out with a flood |
| Lost messages | Sequence numbers; a notice of each restart; **a repeat whenever the wait has grown by half** | One rule covers loss and restarts at both ends. A request that fails for ten minutes costs about 25 repeats |
| Doubting a passer | **None** | A native owner keeps its response up until it has the certificate, so a later pass mends any lie |
| A full door | Refuse; **reject the oldest that three have failed** | Silent junk stays for 11 minutes, and would keep it full |
| Order at the validator | Earlier batches first; eight keys for each door; **doors take turns, and then their accounts** | A batch is no deadline any more. With eight keys, an eighth of a hog's neighbours would share its turn |
| The line's span | A part of the period; measured round trips; **five seconds** | It only has to outlast a pulse and a round trip a few times. The credit is clocked by pulses, so it follows the links by itself |

## What failed

All runs are of `scenarios/ci`, with the checker's probe, on four cores of a machine whose load was twice its 32. They were made while the switch was being written, after `5cb3ba72`, and each is one run.

**Wrong guess: a floor that ignores the period is enough.** Each door took a third of 480 names, so seven let in 1,120 at once. With a tenth of a core, the checks took all the CPU and no slice was decided before the requests expired.

| `idle-burst`, a tenth of a core | Issued |
|---|---|
| The floor alone | 0, twice |
| The room shared among busy doors, which was taken out again | 0 |
| A door keeps no more under way than lately finished, plus what a crawling CPU finishes in half a lifetime; counted after each 256 turns | 29 |
| The same, counted at each turn | 221 |

The old core issued about 500 there. **That is a loss, and it stands.** A slice needs nine trips between operators that each run a tenth of the time.

**`overload` at a period of 4 s does not fit four such cores.** The old core issued 3,294 with 53 CPU-s. The new one issued 2,240 with 78, both without the probe, and 758 to 2,112 with it.
The profile is flat. Of the operators' 60 CPU-s, peers' messages took 12 (4.7 for seals' signatures), the core's loop 7.5, checks 9 and clients 8. The lab's own name server then starves, and the operators call their resolvers failing.
Fewer, larger parcels at a short tick are the next thing to try.

**One status parsed and hashed a whole tile of records,** which was 35% of an operator's CPU under the probe. Parsing one record took that to 6%.

## Speed bounds that are still missed

On the same four cores. No promise was broken in any of these runs.

| Scenario | Bound | Measured |
|---|---|---|
| `idle-burst`, a quarter of a core | 700 issued | 1,528 and 386. With an eighth: 330, 1,088 and 406 |
| `junk-overload-native` | 90% of its best rate | 76% at last; 62% and 31% on the way |
| `hard-day-native` | Acknowledged within 4 s | 5.5 to 7.5 s |
