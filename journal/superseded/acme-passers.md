# No receipt for an order that cannot be issued

## The problem

On a starved machine, `scenarios/ci/lost-disks.toml` rejected 41 acknowledged good orders with seed 11, and 5 with seed 12. An operator that had just
restarted missed the challenge, and two that had passed it then went down. A receipt needs any five operators, but a certificate needs five that passed.
Once the receipt came 1.8 s after the two had died.

## Options

None of these was timed against another.

| Option | Judgement |
|---|---|
| Wait for all seven at the challenge | One dead operator would cost every order 32 s |
| Have the missing operator try at finalize | The client has taken its response down, and a failure would blame the site |
| Acknowledge only after five yeses | Exact, but every finalize would wait for the verdicts, and as long as two liars like |
| Go by who is silent | That takes 2 s to notice, which misses the case that was seen |
| Ping the passers before the request leaves, and again after its receipt | Chosen |

The first ping keeps the order `ready`, so that the same call succeeds when a passer is back. The second covers a death during the call. If all seven passed,
neither is sent, since the receipt shows that five are up. While the challenge is open, a passer that falls silent now counts as a doubted one, so the front
door waits for a late operator in its place.

## What is left

A passer can still die between its answer to the ping and its verdict.
