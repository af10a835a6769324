# Judging a run whose certificates come before the close

## The problem

The lab judged everything after a window: it asked for each outcome then, and verified the certificate against that window. Now an owner has a standalone
certificate up to an hour earlier. Five signatures make it verify, but they do not show that the published log has it, and no path of the log serves a slice's head.

## Choices

These were settled by arithmetic, and the other options were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a slice tied to the log? | The load keeps each head and root that owners got, and the observer each checkpoint. At the end, each must be the root of the published entries at its size. That keeps 32 bytes an entry | A consistency proof for each: more calls, to sources that may have pruned or died |
| How are 12 kB certificates verified in bulk? | Every path is followed. Signatures are verified once for each root, batch, set of validators and list of signatures | Five ML-DSA verifications for each certificate, on the cores that send the load |
| How is "never stranded" checked at every source? | Each source's view must have the signers of the last entry for each batch and set of validators, which covers all earlier ones. One operator also gives every compact form | Building each compact form at each mirror |
| How does the record hold an acknowledgement? | A head and each signature on it once, and their names with the request | The signed slice with each: 36 to 51 kB |
| How does a run at a period of an hour take minutes? | `around` dates the policy's start back, and the run ends with its second batch open. That batch's validators are checked from the certificates | A shorter period, which also shortens the tick and the line's spans |
| When is another entry a breach? | If an earlier one was surely complete | "A later batch and a new validator", the old rule: a repack now comes within ticks, and may get the same five |

## Wrong guesses

- "Its signatures were public" does not make an entry surely complete. In `ci/bare-quorum` a liar's late signature reached one operator, and the others rightly packed 21 requests again. The rule now needs honest validators.
- The first `wait_s` never counted a wait as begun, so an owner with no certificate did not count as never. `TestTimeRunsFromTheFirstAttempt` caught that before any run.
- `--scale` also shrinks a host's limit. At 0.004 that is one request a second, and `seconds` lost 11 of 960 good requests. The runs below keep the limit at 120.

## Can the judge fail?

`TestEachBreachIsCaught` plants 25 breaches in a fake consortium. It ran on real time with a period of a second, and failed under the race detector on a slow machine.
It now runs on the clock of `testing/synctest`, with no sockets.

## Figures

At af6f4768: the four `seconds` scenarios with TLS, at 7 good requests a second and not 400, with `around = "70s"` and `drain = "45s"`. There was one run of each, two at a time on four cores.
They show the protocol's delay on those links, and nothing about capacity. Times are p50 / p99, in seconds.

| Scenario | `wait_s` at sound doors | Finalize to certificate | Close to publication | Lost, of 960 |
|---|---|---|---|---|
| `seconds` | 3.45 / 8.13 | 1.72 / 2.54 | 0.64 | 1 |
| `seconds-dead-and-slow` | 6.27 / 11.28 | 2.39 / 3.42 | 0.74 | 1 |
| `seconds-two-dead` | 4.43 / 15.67 | 2.30 / **10.32** | 0.82 | 7 |
| `seconds-two-lying` | 4.47 / 18.93 | 2.69 / **16.15** | 0.65 | 2 |

All four failed their bound of no loss, and the last two missed that of 5 s from finalize. Those two shared a stall of 4 s, and the cause of their miss was not looked into further.

- In each run, one order of 100 names was still at its challenges when the shortened drain ended.
- Six orders at a door that was killed had entries by operators 1 to 6, of which 2 and 3 died before they signed. Operator 7 had passed them too, but only an order's own door may pack it again. They stayed `processing` until their clients gave up.
- One order at a door that never signs stayed `processing`.

None has run at full size.

## On too few cores

`ci/bare-quorum`, with the checker's probe. These are the good requests lost, of 2,400.

| Cores | The core of holds | Slices |
|---|---|---|
| Four | 0 | 0 at b63de4b8, and 0 at ef26d05c |
| Two, side by side on a busy machine | 3 | 221 at ef26d05c |
| Two, on a busier one | not run | 1,058 at ef26d05c |
| Four, shared with other scenarios | not run | 575 at faa0cf2c |

An operator takes about as much CPU as before: 23 s against 21. But a starved close takes half of a period of 6 s, so a batch has two or three slices,
and an order ends two batches after its stamp. In the last run that cost 561 of the 575. `ci/all-at-once` lost 1,531 of 3,000 on two cores of the busier machine. This is not fixed.
