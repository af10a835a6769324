# Validation at 1,900 and 8,000 orders a second

**Question.** Do the default sockets, windows and paces carry the mix of `scenarios/reissue.toml`? A fifth of its orders are bad, five hosts have half of the sites, and one of those throttles. An order has about 2.3 names.

**Floor.** Silent and firewalled sites are 2.4% of orders, and keep a socket for 30 s. By Little's law that is about 3,000 sockets at 1,900 a second, of the 10,500 that first visits have.

| One validator, at 34ccefc4 | Good orders lost | Their time: median; p99 | Most sockets |
|---|---|---|---|
| 1,937 a second for 52 s, real sockets, three cores shared with the sites | 0 | 0.9 s; 13.9 s | 4,176 |
| The same for 90 s, on a simulated clock | 0 | 0.1 to 1.4 s; 0.6 to 5.2 s, by host | 4,654 |
| 8,001 a second for 90 s with four checkers, on a simulated clock | 0 | 0.1 to 1.4 s; 0.6 to 8.9 s, by host | 18,624 of 48,000 |

The first row is `BenchmarkScenario/reissue`. It cost 824 µs of CPU an order, which is 1.6 cores. A third of that is system calls, which on loopback include the site's side of TCP, and 8% is TLS handshakes.
The others are [a model](../experiments/modelled-validation.patch) whose steps take their sites' time and no CPU. It scales the throttling host's limit with the load, and has no redirects.

**Decision.** No default changes.

**Not shown.** 8,000 a second on real sockets. In the one attempt the host took half of the CPU, the lab's resolver dropped queries, and the run did not end in its 78 s. A second run at 1,937 did not end in its 70 s either.
Nor was the link to real workers measured.
