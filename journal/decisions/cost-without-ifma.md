# What a certificate costs on a processor without IFMA

**The problem.** Every profile behind [the cuts in cost](half-the-cost.md) came from a Zen 5, where workers took 1.3 times the cores' CPU. On the quiet machine that times the benchmark they took over twice. Nobody could say why.

**The cause is the processor.** That machine is a Zen 3, which has no AVX-512, so the Fermat test of RSA keys runs in the AVX2 kernel. This is from `perf`, for 20 s of `reissue.toml` at 620 a second, at de79b75d. It ran once.

| Share of the samples | Workers, 70% of all | Cores, 30% | All | All, on the Zen 5 |
|---|---|---|---|---|
| The Fermat test | 36% | | **25%** | 6 to 7% |
| The kernel | 25% | 30% | 27% | |
| Of that, switching and waking threads | 7.5% | 13% | 9% | |
| Visits to sites | 14% | | 10% | |
| Serving clients | 20% | 18% | 19% | |
| Lookups and CAA | 10% | | 7% | |

So the largest single part was one that [the work on arithmetic](an-operators-arithmetic.md) never saw: it tuned the IFMA kernel. The lesson is to profile on the machine that judges.

A key takes about 1.45 ms there, at an estimated 320 keys a second. The kernel makes 9,538 vector multiplications for a square of four keys, in about 25,700 instructions.
Zen 3 does two of those a cycle, which gives about 0.8 ms. The rest is probably the other thread of each core. So a faster kernel needs fewer operations, and not a better order.

## Options

All are counts on paper. None is built: [Fourier transforms](squaring-by-transforms.md) took the kernel's place, and gained 5%.

| Option | Instructions for a square | Gain, of all CPU on that machine |
|---|---|---|
| Limbs of 46 bits in doubles, with each product split by two fused multiply-adds | 20,200 | 5 to 7%, and none on Intel's cores without IFMA |
| One level of Karatsuba, on even and odd limbs | 20,000 | 5% |
| Two levels: nine convolutions of 19 limbs. The square and the reduction add into the same nine sums, so each column is interpolated once. Two columns must share their loads, or loads become the limit, and convolutions so short waste much at their ends | 16,500 to 19,000 | 5 to 9% |
| Test no account's key, which the Baseline Requirements allow | | 12%, but the manual promises that test |
| The door sends checkpoints of the exponentiation, and each operator checks a random combination | | Most of it, but a prime modulus has a known group order, so a lying door gets through with a chance of about 1 in 256 at each operator. It is also a borrowed check |

[One processor for a light load](cheaper-checks.md#one-processor-for-a-light-load) was judged on a host that was short of CPU. With 9% in switches, it was [timed again here](squaring-by-transforms.md#one-processor-for-a-light-load-again), and made the wait longer.
