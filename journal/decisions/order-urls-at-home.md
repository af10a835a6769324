# An order's URLs name its home

**The problem.** A new order is made under [the consortium's name](one-name.md), and kept at one door. If its URLs name that door, a client needs a second TLS handshake. If they are under the name, any door may get a call, and must forward it.

**Chosen: the home.** Forwarding saved one handshake for three clients in four. It cost more CPU than that saved, and gave two lying doors a chance at every call.

## What was built

[The patch](../experiments/forwarded-orders/forwarding.patch), on 814027b5, puts the home's number in the path, and carries calls and answers on a peer stream of their own. Both sides ran from that one build.
The scenarios, the script and each run's figures are [beside it](../experiments/forwarded-orders/).

Each run had 1,000 good orders at 25 a second, with TLS, and round trips of 90 to 300 ms between operators. Two owners in five ran certbot, and one each lego, Caddy and a client that connects for every call, as uacme does.
That last is the lab's dehydrated with another `User-Agent`, and without its extra nonces. The dead doors were killed in mid-run. The lying ones passed the health check, and refused every signed call.

## Results

These are all the runs that were made: seeds 101, 102 and 103, with the two sides in turn.

| | At the home | Forwarded |
|---|---|---|
| Handshakes for an order: certbot and lego; Caddy; uacme | 2.0; 1.2; 9.8 | **1.0; 0.6**; 9.8 |
| CPU for a certificate at all seven, in ms, with no fault | **69, 65, 77** | 86, 74, 82 |
| The same, with two dead | **70, 66, 70** | 88, 88, 92 |
| Median wait in seconds, with no fault | 4.9, 6.0, 3.1 | 5.0, 3.2, 3.2 |
| The same, with two dead | 3.4, 3.1, 3.0 | 3.2, 3.2, 3.2 |
| The same, for uacme alone | **3.3, 3.1, 2.9** | 3.7, 3.8, 3.7 |
| `first_try`, with no fault or two dead | 100% | 100% |
| `lost_with_door`, with two dead | 26, 23, 22 | 26, 27, 28 |
| `first_try`, with two lying | **73%, 71%, 70%** | 58%, 56%, 59% |
| The same, for uacme alone | **63%, 63%, 65%** | 14%, 12%, 12% |

Neither side does well with two liars: a client that meets one first fails either way. With forwarding, a peer can also claim any source address for a call.

## What the figures do not show

- Everything ran on three cores of a busy machine. The three medians near 5 s and 6 s are probably that, since all clients were slow alike. So the calm waits decide nothing.
- At this rate most CPU is the cost of idling and waking, and the patch is not tuned. Forwarding was dearer in all nine pairs, but a busy door would pay less for each call.
- The lab puts no distance between owners and doors. A second handshake costs a real client two round trips and a DNS look-up, perhaps 0.1 to 0.3 s of a 3 s order. That is forwarding's one real gain.
