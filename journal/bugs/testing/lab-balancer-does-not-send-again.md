# certbot got a 502 when a worker was killed under `lantern-lab up`

**Found by** an independent test, in three runs of four.

**Cause.** The lab's balancer sent a call to another worker only if it could read the body again. The load's calls allow that, and those that come through the lab's HTTPS proxy do not. So no scenario saw it.

**Fix.** The balancer reads the body first, as `option http-buffer-request` has HAProxy do.

**Is the product at fault too?** Four certbots ran at four doors, and one worker of each operator was killed 0, 0.6, 1.2, 1.8, 2.4 or 4 s after their start.

| Before the workers | certbots that failed, of 24 |
|---|---|
| The lab's balancer, before | 6, all with 502 |
| The lab's balancer, after | 0 |
| HAProxy 2.6 with `deploy/haproxy-workers.cfg` | 0 |

**Test.** `TestACallThatCameThroughAProxyGoesToAnotherWorker`.

**Cost.** None.
