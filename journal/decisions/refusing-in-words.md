# An overload is refused in words, and only a flood at the port

**The problem.** [On separate machines](overload-at-full-size.md#the-second-answer), doors issued 74% and 71% of their best rate at three and ten times that, and closed the name's port to do so.

Each figure here is from one run, with two operators out and five that had one core each. Machines differ by a third, so compare a run only with its own best rate. [The final runs](overload-at-full-size.md#the-third-answer) are apart.

## Where the rate went

A repeat with d5f4be68 gave 66% at three times. Its five operators spent this much for each certificate, by profiles of 40 s.

| CPU, in ms | At the best rate, 159 a second | At three times, about 112 |
|---|---|---|
| TLS handshakes | 2.3 | 3.9 |
| HTTP, accepting and closing | 2.1 | 3.1 |
| New accounts and orders | 1.4 | 2.3 |
| The collector | 1.2 | 2.0 |
| Slices, peers, stores and the scheduler | 3.9 | 5.1 |
| Checks of sites and keys, and an order's other calls | 8.8 | 8.9 |
| All | 19.8 | 25.3 |

They also used a tenth less CPU. The means hide the cause, which samples of each door every 5 s showed.

| Cause | How we knew |
|---|---|
| **The forecast was blind to a flood.** Calls that start something had one turn in 25 in the rounds, so they queued there. The forecast saw a short queue, and the port went on doubling its intake | One door had 2,400 calls in its rounds and 200 in its queue. Another took in 2,800 clients in ten seconds, and then issued 2 a second |
| **One flooded operator stops all,** since five of five must sign | For ten seconds the consortium issued 3 a second, with four operators half idle |
| A new account's order waited in the rounds too, and can lose the account's turn after 5 s | Only by reading. Doors made as many accounts as before, for fewer certificates |
| **The lab's fault:** a door takes the lab for a proxy, and idle Caddys used up its reserved places. Every other client then shook hands for each call | At a steady load, the rate fell from 235 to 160 a second as the doors reached 12,700 connections. `idle_for`, which `measure.py` has always set, is now in the three scenarios. **By itself it gave 73%, against 66%** |
| The mix: small accounts cost more than providers | About 5%: 18.3 to 19.2 ms with no providers, and 17.7 to 18.2 with them, on the same machines |

The operators' idle third, which [the first answer](overload-at-full-size.md#the-answer) left open, is not theirs. One ran for 66% of the time and waited in the kernel's run queue for 28%, beside its sites and the machines' tunnels.

## What was tried

These had only small accounts, so one mix: a minute near the best rate, one at three times, and two at ten. All had `idle_for`.

| Design | Three times | Ten times |
|---|---|---|
| d5f4be68 | 64% | 64% |
| [Only words](../experiments/an-overload-refused-only-in-words.patch): 503 for the consortium's directory, and a port that never closes. Starting calls weigh 16 and not 1 | 80% | 28% |
| Words, and [a port that accepts all, with a long queue](../experiments/a-valve-with-a-long-queue.patch), and drops SYNs once its credit is spent | 75% | about 25% |
| The same, with the queue short while the port is open, and all debt repaid | 94% | 83% |
| The same, shedding whenever the queue is long, with no allowance of words | 95% | 76% |

A refusal at the directory costs about 0.9 ms, most of it a hybrid key exchange, where an order costs 15. So words alone cannot keep the rate in a flood.
But with the scenario's whole mix, at three times, **words alone gave 89%,** with a reason for every client and no order lost for a nonce.

**The choice** is the fourth, with two more changes. The forecast counts the addresses that wait in the rounds. And the port is left alone until 2.75 small clients come for each order that is finished, which is where words cost a tenth.
Those two were measured only together, and with the whole mix: 95% at ten times.

## What failed, and wrong guesses

- We meant to delete the valve. It is the only refusal that is free.
- A process that is short of CPU cannot shut its port in time: the kernel had queued thousands before it looked. Only the kernel's own limit holds.
- We first counted refusals to tell a flood. They peak as a burst's minute ends, so a model at 2.5 times shed for good. It now counts arrivals.
- The port first saved up one second of unused connections. Clients that were dropped together repeat their SYNs together, at 19 s and then at 35, so 111 calls of [the outside check](../reviews/promises-checked-through-one-name.md) timed out at doors that had room again. It now saves five.
- We thought that a queue which is never left full would end the resets. [It did not](../bugs/doors/closing-the-names-port-reset-clients.md).

## What is left

- At three times, the slowest door reaches the limit first, and its clients then take the others over it. So ports still close there.
- A revocation through the name is shed with the rest, and can time out on dropped SYNs. It needs an operator's own URL.
- In a flood, clients get no reason, some are reset, and a provider can lose an order for want of a nonce. Health checks fail too, so the DNS lists dead doors.
- In the rounds a provider has one address's turns, so some of its orders took over two minutes, and expired with the scenario's short batches.
- `ci/idle-burst` issued 711 with d5f4be68, and 641, 676 and 787 with this code, which does not touch native calls. It still gates at 300.
