# The cost of a check: what is ours, and what a library would cost

The aim was twice the certificates for each CPU-second on mixed traffic, and 1.65 times on the clean load. **Both are missed.** The steps here won back less than this release's new work costs.
All figures are from a 32-core AMD EPYC machine with a load average of 45 to 250, with the variants run at the same time.

## Where the CPU goes

`perf`, on one operator of a cluster, before these steps. The mix is `mass-reissue` cut to 1,500 good requests a second.

| | Mix | Clean |
|---|---|---|
| TCP to sites: dial, request, close (three quarters in the kernel, which on loopback does the site's half too) | 28% | 23% |
| DNS | 18% | 11% |
| The test for a prime modulus, with `math/big` ([names-and-keys.md](names-and-keys.md)) | 18% | |
| Go's scheduler and monitor | 14% | 14% |
| Owners' signatures | 1% | 21% |
| TLS to sites | 4% | |
| The door, the node, peers, evidence and the rest | 17% | 31% |

## Ours against the library

`BenchmarkScenario`, 30,000 requests on two cores: the validator's CPU in µs a request, in two runs. Compare only within a group. A whole operator took about 600 µs on the mix, and 260 on the clean load.

| | Mix | Clean | |
|---|---|---|---|
| Our DNS transport, and the old raw dialer | 430, 439 | 130, 124 | |
| `miekg/dns`'s client, a socket for each query | 769, 713 | 224, 216 | Half as much again for the operator. Ours stays. The variant is `experiments/dns-library.patch`. |
| Ours, without `UDP_SEGMENT` | 445, 454 | 132, 126 | 2.5% of the operator; left as it was |
| `net.Dialer` (`guard/dial_other.go`) | 465, 472 | 139, 135 | 4 to 6% of the operator |

So the old dialer barely earned its place. The profile said why: the cost was not the calls but the waking, of a thread for each packet and of the runtime's monitor for each slow system call.

| | Mix | Clean | |
|---|---|---|---|
| Before | 502, 466 | | |
| A request's names share CAA answers | 488, 457 | | Kept |
| That again, in a later group | 492, 501 | 138, 131 | |
| And a poller that looks every 2 to 16 ms, with raw system calls | 455, 459 | 134, 122 | Kept. With the row on `net.Dialer`, the library would cost a tenth of the operator. |
| And DNS replies left to gather for 2 ms | 429, 450 | 141, 125 | Kept: one line, 3% on the mix and nothing on the clean load |
| And raw system calls for DNS queries | 426, 445 | 139, 124 | Not kept |

At a load of 250 the poller gained only 0 to 4%, since threads that never get to sleep are cheap to wake. It was not measured on an idle machine. It adds about 15 ms to the median check.

## The whole operator

Issued per CPU-second of the busiest operator, with both builds running at once, on new seeds. The newer build has all of this release's other changes up to
"Give the changes to validation in the changelog", and the slower of the two prime tests.

| | First release | Now | Load |
|---|---|---|---|
| The mix, 600 good requests a second | 898 | 868 | 55 |
| The mix at 1,500, with both starved of CPU and refusing or rejecting | 1,543 | 1,190 | 247 |
| Clean, 1,250 a second, twice | 2,579, 2,172 | 2,354, 2,081 | 63, 148 |
| Clean, 2,000 a second, twice (the first on a slightly earlier build) | 2,880, 2,534 | 2,625, 2,563 | 67, 138 |

In profiles of one clean pair, TCP to sites fell from 6,112 samples to 5,366, while evidence on disk rose from 245 to 1,157, and the loop, the door and the rest by about 1,000 more.

## Weighed, and not built

| Idea | Worth, by the profile | Why not |
|---|---|---|
| One connection for several names on a host | a tenth or more, on the mix | A tenant who can send bytes past its own `Content-Length` would answer for the next name. Keeping to one request does not help: the tenant asks for its own name and its neighbour's together. |
| A cache of answers across requests | little: each site's names are its own | An owner's edit would no longer count at once. |
| Asking for AAAA only when A fails | a quarter of the queries | A site's IPv6 address is the one that most visitors use, and other CAs try it first. |
| Ed25519 in batches | 4% of the clean load, by the timings in [cheaper-checks.md](cheaper-checks.md) | It accepts signatures that the standard library refuses. |
| Tables for accounts that come back | none: accounts on the mix already sign hundreds of requests at once | |
| A DNS parser of our own | 1.5% | |

The one large saving left is not in a check. Two of the seven operators validate requests that five have already passed. Skipping those would save up to two sevenths of
validation, and would leave a certificate no spare validator.
