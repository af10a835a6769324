# The lab's CPU, again

The target was 3.4 ms a certificate, from 5.56. **It is narrowly missed.** These are runs of 30 s in turn, of `reissue.toml` at 620 a second on 32 cores.
Such short runs cost a little more than those of 80 s. The second build is a81975a7 with these changes and those of [an operator's arithmetic](an-operators-arithmetic.md).

| | The lab, ms | All seven operators, ms | The median wait, s |
|---|---|---|---|
| a81975a7 | 5.89, 5.65, 7.21 | 27.0, 25.3, 27.9 | 4.05, 3.93, 7.97 |
| With the changes | 3.47, 3.87, 3.66 | 24.2, 26.8, 25.8 | 3.89, 4.09, 3.97 |

The host was busy in the first row's last run, and the second row's second. Three earlier runs of a81975a7 gave 5.68 to 5.91, so the ratio is about 0.63.
At 155 a second, on three crowded cores that could not keep up, six runs showed only 6.4 against 7.3 ms.

No change was timed by itself in a whole run. The shares are of the lab's profile at a81975a7, and bound each gain.

| Change | What it replaced |
|---|---|
| `lab/cheaptls`: the owners' key shares have trivial secrets, so the shared secret can be read off the server's hello. A test shows that the server gets the same writes, and the same group and cipher. One handshake in 64, and a host's first, is still all of `crypto/tls`; the others check the certificate and not its signature of the handshake | 13% |
| One loop for each listener answers the usual visits, with no goroutine or `net.Conn`. It gives away any other connection, and new ones while it is behind | 14%, of which about half is the kernel's |
| RSA signatures by Montgomery products; keys, signatures and the sites' certificates without reflection | 6% |
| Queries are read one at a time with no allocation, and a site is derived once for all its visits | 5% |
| Owners' responses go to the sites in binary | 2% |
| The owners' usual calls and answers bypass `net/http`, which still judges any that is not plain | 3% |
| A node has huge pages, and 120 MB more between collections | The collector had 3% |

The loop wakes for each event, as the goroutines did. Sleeping until a beat would spare the operators their wake-ups, and so flatter them. Delayed DNS replies now leave in a system call each, and not in one for each millisecond.

**What went wrong.** The loop's first version returned -1 from a failed write, at which `bufio` panics. A run at 62 a second and the tests did not show it: an operator must hang up between two writes of a parked page.
It killed nodes in all three runs at 620 a second, and on 7 of 14 machines at 3,100. Distrust any scenario that ran from 06d365c0 until 442be924.

What is left is mostly the kernel and the scheduler. The owners' JSON and contexts, and the sites' own handshakes, are each about 4% of it, by estimate.
