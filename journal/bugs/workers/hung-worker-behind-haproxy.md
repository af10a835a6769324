# Behind a real HAProxy, one hung or cut-off worker ended many stock clients

**Found by** an independent test of the doors: 127 of 400 clients when a worker hung, and 194 when it was cut off.

**Cause.** Only the lab's balancer was tested, which moves calls off a worker that is down. HAProxy retries only after a hang-up or a time-out. A worker with no link kept its calls for 15 s and answered 503, and a retried poll was held for 20 s anew.

**Fix.** `deploy/haproxy-workers.cfg` retries, times ACME calls out after 26 s, and stamps each with `Lantern-Received`. A worker with no link hangs up on a stamped call after 3 s, and the hold counts from the stamp.

| Option | Judgement |
|---|---|
| Hang up on every call | Behind a proxy that does not retry, each restart of a core would end clients |
| Hang up at once | While a core restarts, HAProxy would use its tries up in milliseconds |
| Hold polls for 10 s, to leave time for a second hold | Twice the polls, for everyone |
| `shutdown-sessions` | Cuts the client too: 30 to 55 of 400 |

**Tests.** `TestHAProxyTakesCallsPastAWorkerThatIsOut`, with the real program and the shipped file, and `TestAWorkerWithNoLinkHandsCallsBackToABalancerThatRetries`.

**Cost.** A call at a hung worker takes 27 s. The balancer's clock must be right to a second or two.

**Tried again,** since a few clients had still ended at `badNonce` on starved cores, with a time-out of 36 s. With the shipped file and one of two workers paused, all 400 clients got certificates and none met `badNonce`, also when that worker woke after 30 s. That is one run of each.
