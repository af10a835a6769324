# One gate for answers

**The problem.** An operator that was cut off, rebuilt or restored answered from old state. Each route had its own test: that it heard peers, that it had once recovered, or the clock. Seven tests showed wrong answers.

**The rule.** An answer proves itself, or passes `Operator.Current` and only then reads. That waits until a quorum has echoed a later pulse, from slices that the stores here have, with their signatures. ACME does not wait for those. An answer that reads an account also needs the lease or a quorum's word.
`TestEveryRouteProvesItselfOrPassesTheGate`, in packages `operator` and `acme`, lists each route with a probe or a reason.

| Not gated | Why |
|---|---|
| Log data, the policy, a notice that it has, evidence, certificates | They are signed, and mirrors need them in an outage |
| Polls of an order that is finalized, or has a challenge under way | A stock client exits at a 503, and its order would be lost |
| A new order, and its pending challenges | They bind no key, and the finalize is gated. Gating them lost certbot in a cut of 45 s |
| A renewal that is due | Nothing that was missed can put it off |
| Health, the day's account, hints of names | The operator's word on itself, or checked by the reader |

**Options.**

| Option | Result |
|---|---|
| `Closed` as the gate | Not built. It is up to 2 s late, and `pending` had been seen 1.7 s after another door's acknowledgement |
| A quorum's word on the account for every call | 500 of 500 owners lost at a door that reads slowly. Such a door goes by its own copy after 5 s, if its core passes the gate |
| Wanting the list of a batch as soon as it closes | certbot's registration got 503 between a close and its window. The slices have that batch's keys |

**Cost.** One round of pulses for each gated call: up to 250 ms and a round trip, by the constants. With no quorum those calls get 503.
