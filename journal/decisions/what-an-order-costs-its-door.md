# What an order costs its door

At a81975a7 an ACME order cost its door 6.7 ms of CPU more than it cost any other operator, worker and core together. The floor is 1.4, and the target was 3.
**The target is missed, and no gain in a whole run has been shown.** One run of each build, on four crowded cores, gave one door four fifths of 54 orders a second:

| | a81975a7 | With these changes, and all others of the day |
|---|---|---|
| That door's CPU beyond another operator's, ms for each certificate of the run | 4.4 | 4.4 |
| HTTP at its worker; handlers at its core, s of samples | 1.23; 1.25 | 1.27; 1.34 |
| The wait: median; 90th percentile, s | 4.30; 6.03 | 3.59; 4.56 |

Such a run is good to about a tenth, which is more than the changes below should gain. None of them was timed on a quiet machine.

## Where it went

Profiles of `reissue.toml` at 620 a second had 258 s of samples over all operators. A third was the doors', for 13.6 calls a certificate.

| Part | s | |
|---|---|---|
| The worker's HTTP and its end of the link | 28 | 7 in the kernel |
| The core's handlers and its end of the link | 29 | 2.8 reading accounts and 1.8 parsing the JWS again. Nothing else is over 1.3 |
| Handshakes | 12 | |
| Signatures and CSRs | 13 | |

This entry is about the first two. They are flat: a call touches much code and memory once, after its process has slept.

## What was kept

| Change | Why it cost | Its own gain |
|---|---|---|
| The link's calls and answers are binary, not CBOR | Reflection at four places | 3.6 s of the 258, by the profile |
| An answer's header is built once, as lines, and goes from the handler's buffer to the link | A map, a list, and two copies. A chain of 18 kB lost its buffer each time | About 1.5 s |
| The worker sweeps for late calls | A context and a timer for each call | Under 1 s |
| No pool of goroutines in the core | It kept buffers that no call needs now | About none: to start and grow a goroutine is 5% of a call at the core, and the pool with its stacks was 8%. 120 lines less |
| A POST skips the outer router, a call does not look up the counter of panics, and a connection sets up no keep-alive | | About 0.7 s |
| Each start of a challenge is held for lego and dehydrated | They poll every name but the last, and dehydrated makes two connections for a poll | About 0.5 calls and 0.25 handshakes a certificate, by counting. The run above is too small to show it |
| None is held for certbot and Caddy | They sleep and poll whatever the answer says, so the sleep came after the check and not during it | No CPU. Up to 1 s of certbot's wait, and 0.25 s of Caddy's. Not timed |

The seconds are what the removed functions had in the profile, so they are estimates. `BenchmarkCall` has the first five together, with a client and a handler that does nothing.
It ran in turn with the commit before them, on a crowded machine. Much of the chain's gain is the link's own reuse of buffers, which came in between.

| For a call | Before | After |
|---|---|---|
| 600 bytes: µs of CPU; allocations | 98, 139, 106; 90 | 115, 111, 79; 74 |
| 18 kB: µs of CPU; kB allocated | 250, 242, 201; 136 | 148, 162, 168; 30 |

So a small call's gain is within that machine's noise.

## What failed

**[Plain calls without `net/http`](../experiments/plain-calls-without-net-http.patch).** It reads the plainest form of a call itself, and hands any other to `net/http` with the bytes read.
It watches for a hang-up only after 250 ms, and writes an answer once. The tests of the listener passed on it, and the drills of real clients but for one that did not build, and a million fuzzed headers read as Go reads them.

Two doors shared one run, one with it and one without. Their workers' HTTP took 1.03 and 1.29 s, and the second had 5% more calls. That is 0.2 ms a certificate, or 0.4 by the processes' whole clocks.
`BenchmarkCall` gave 90 and 105 µs, and 51 and 77 allocations. So it gains about a tenth of the door, but 1 to 2% of the whole, and HTTP of our own must gain 5%. It was on main for half an hour before it was measured.
The wrong guess was 4%, from adding up `net/http`'s functions. Half of what is under them is the kernel and TLS, which stay.

## What was counted, and not built

| | Gain, ms a certificate (estimate) | Why not |
|---|---|---|
| The worker answers nonces | 0.04 | 0.8 calls, and the cheapest. It would need the core's clock, which dates a nonce |
| The worker answers the first read of each authorization, from copies that come with the new order | 0.2 | A client may start or deactivate it through another worker, and then read a stale copy. The copy must also end with the account's lease |
| A deadline that makes its timer only when somebody waits | 0.05 | A context type of our own |
| Fewer handshakes | None | By the scenario's shares, over half of the 1.9 are dehydrated's, which runs curl for each call |

## Calls that are streamed

The native API and downloads go through a worker as HTTP/2 streams. In `BenchmarkCall` a small one costs 180 to 240 µs, twice a call on the link, and one of 8 MB runs at 200 to 250 MB/s.
A stream's window is 64 KiB, so a worker that is 1 ms from its core can give one client 64 MB/s at most. Neither was changed. Renewal information goes on the link, and its handler was not timed.
