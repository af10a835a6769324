# What a validation costs

The target is 3,000 certificates a CPU-second for a whole operator, or 333 µs each, and validation is most of it.
`BenchmarkScenario` in internal/validate offers one validator a scenario's requests at the scenario's rate, with the lab's sites in
another process, and divides its own CPU time by the requests. All figures are from one 32-core AMD EPYC machine that was busy with
other work; its load average is given, since it matters. On loopback the sender also pays for delivering each packet.

## http.Transport against a lean fetch

Both run on a connection that the address guard has dialed, and both parse with `http.ReadResponse`. The lean one writes the request
itself and reads on the same goroutine. One name, http-01 and CAA, 3,333 a second on three cores, four runs each by turns, load 88:

| | CPU, µs a request | Bytes allocated | Allocations |
|---|---|---|---|
| `http.Transport`, keep-alives off, 1 KiB buffers (commit 1ccf0d1) | 235, 233, 229, 228 | 16,400 | 180 |
| Lean fetch | 210, 205, 206, 207 | 10,200 | 128 |

The lean fetch is kept: it saves a tenth, and is about as much code. It also lets one limit cover every byte read, interim responses included.
Other runs of it gave 186 µs (load 36), 231 µs (with a memory profile), 231 µs (14,000 a second on eight cores) and, on the final code, 200 µs (load 62).

A parser of our own was not built. `http.ReadResponse` was 4% of the profile, its reads included, which is too little to pay for
owning an HTTP parser. System calls were 41%: connect 13%, close 8%, writes 9%. JSON for observations was 5%, and buys files that `zstdcat` reads.

## The mixed load

`scenarios/mass-reissue.toml`: 14,000 requests a second, a fifth failing, 1.5 attempts at a name for each, on eight cores.
Delays run from submission to the yes of a good request, and include the sites' own latency.

| Code | Requests | Load | µs a request | Delay: p50, p99, worst | Peak connections |
|---|---|---|---|---|---|
| first | 280,000 | 22 | 367 | 0.13, 1.7, 17 s | 3,653 |
| first | 280,000 | 122 | not kept | three quarters over 1.5 s; worst 127 s | |
| final | 280,000 | 60 | 333 | 0.06, 0.46, 2.4 s | 2,327 |
| final | 840,000 | 66 | 340 | 0.09, 13, 22 s | 4,091 |
| final, with the sites on the same 12 cores | 840,000 | 17 | 347 | 0.03, 0.45, 7.7 s | 3,631 |

In the last run one good request took over 3 s. The run before it was probably short of CPU, but that was not shown. A run ends
with its last good request, so the late retries of failing ones are not all counted. The whole operator has about 250 µs a request
at 11,200 issued a second; validation alone is over that on this mix.

What changed between the first code and the final:

- **RSA keys: 60 to 84 µs, then 16 to 17** (`BenchmarkRSAKey`). Trial division went over the modulus once for each of 133 primes, and now does once for each
  word's worth of them. Fermat's method did big arithmetic in each of its rounds; ten small moduli now rule out nearly all rounds first.
- **Resent queries** back off fourfold, not twofold. Most went to names that would never answer.
- **Retries behind silent neighbours**: see validation-scheduling.md.

A waiting job costs 128 bytes beside its request (`BenchmarkQueue`), so 2.5 million take 320 MB.
