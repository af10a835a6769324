# Squaring by Fourier transforms, and what else was tried for CPU

**The problem.** On a processor without IFMA, [the Fermat test of RSA keys was a quarter of all CPU](cost-without-ifma.md). The target for a certificate is half of dae14858's cost.

**A new kernel takes a fifth off that test, and 5% off a certificate. Nothing else paid, and the target is missed: 0.73.**

All times are from a Zen 3 with 32 virtual cores and no other work, though its host had some. Whole runs are [the usual ones](half-the-cost.md), of `reissue.toml` at 620 a second, in turn.

| For a certificate, in runs of 80 s | dae14858 | 84156e42 | Ratio of the medians |
|---|---|---|---|
| All seven, ms | 29.46, 29.17, 29.11 | 22.17, 21.26, 20.81 | 0.73 |
| The busiest | 5.15, 5.12, 5.09 | 3.96, 3.81, 3.72 | 0.74 |
| The lab | 6.94, 6.82, 6.79 | 3.51, 3.35, 3.28 | 0.49 |
| The median wait, s | 4.09, 3.97, 3.93 | 3.56, 3.56, 3.56 | |
| Unfinished at the end, of 49,600 | 54, 52, 52 | 38, 40, 39 | |

## The kernel

The old one multiplied limb by limb. The new one uses McLaughlin's form of Montgomery's method, with R = 2^k + 2 and Q = 2^k + 1. A product modulo either is a convolution that wraps around, so nothing is padded.
The modulus and its inverse are transformed once. A square is then seven complex transforms of 64 points, in doubles, on 128 limbs of 17 bits. Keys of 3,072 and 4,096 bits take 128 points, and were not timed.

That R has two uses. It is 1 modulo Q, so the division by it is free. And both rings take the same code, with other roots.
A modulus that shares a factor with R goes to `math/big`, as one that fails the test does.

| | Limb by limb | Transforms |
|---|---|---|
| Vector operations for a square of four keys, counted; all instructions | 19,000; 25,700 | 12,900; 19,300 |
| Four keys on one thread, ms | 4.59, 4.89, 4.60 | 3.79, 3.71, 3.89 |
| The same on all 32 at once | 6.67, 6.14, 6.70 | 5.51, 5.23, 5.42 |
| All seven in runs of 40 s, ms a certificate, with no other change | 24.68, 24.05, 23.73 | 22.92, 22.73, 22.79 |
| The lab in those runs, which is the same code | 3.88, 3.67, 3.62 | 3.65, 3.62, 3.60 |
| The median wait, s | 3.63, 3.59, 3.63 | 3.59, 3.59, 3.59 |

The first pair's lab shows that the host helped it. The other two give 5.5 and 4.0%. The kernel costs about 430 more lines, and gains nothing where there is IFMA.

**It is exact.** A wrong digit would make a prime look composite, so a likely answer would not do. The comment on `fourier` derives a bound of 1/8 for the error before rounding.
`TestTheLargestProductsAreFarFromRoundingWrongly` tries limbs that are all at their largest and in step, and one product errs by under 1/512. It and the test at the edges of limbs both fail if π has only twelve digits.
`FuzzQuickFermat` held 1,700 inputs of the three sizes to `math/big`.

### The wrong guess

By the counts it should have been 1.6 times as fast, and it is 1.2. A pass stores eight vectors for each 28 operations. With both threads of a core busy it takes an estimated 8 cycles for those, which is the limit of both the stores and the adders.
So [fewer operations](../experiments/fewer-operations-in-a-transform.patch) gained nothing. That patch is for timing only: two of its three changes lack their constants.

| On all 32 threads, ns for a pass | As kept | Changed |
|---|---|---|
| No multiplication by a weight of 1: 28 operations for 32 | 97, 95, 94 | 96, 97, 97 |
| Roots as a tangent and a cosine: 24 | the same | 107, 102, 104 |
| A carry in four operations and two copies, for five | 150, 134, 143 | 151, 143, 139 |

### Not built

These are counts on paper.

| Option | Why not |
|---|---|
| Limbs of 23 bits in doubles, with one FMA for each product | 12,200 FMAs on two pipes take longer than the old kernel's work on four |
| That with Karatsuba or Toom | About 6,500 FMAs and 5,000 other operations: no better, and quadratic for larger keys |
| **48 points, with limbs of 21.4 bits** | A third fewer operations, or 6% of a certificate. Its errors would be small in practice, but the provable bound is about three times too large. A check of each square modulo a secret prime would make it very likely right, and not certain |
| 60 points, by the prime-factor transform | 15% fewer operations, but only 6% fewer stores |
| One pass for the last join, the carry and the next split | 6 to 8% of the kernel, and it needs more than 16 registers |

## Is a key tested twice, and are the groups full?

A build that logged each group ran for 30 s. These are the two pairs of three that issued nearly all certificates.

| | Keys wait 50 ms, as kept | 100 ms |
|---|---|---|
| Tests, at all seven, for 18,560 certificates | 69,386; 69,399 | 69,396; 69,402 |
| Of a key that the same process had tested | 46; 37 | 32; 36 |
| Lanes in use, in fours | 96%; 95% | 98%; 98% |
| In eights, as IFMA would have them | 91%; 90% | 96%; 96% |

The longer wait would save 0.5% of a certificate, which no whole run could show, so it stays at 50 ms. Only the workers tested keys in those runs. Two cases do repeat a test, and both were left:

- If a worker takes over a second, the core tests the key too. That happened in the pair that is left out, when the host took over a third of the CPU.
- For a native request, the core does not look at its own memory of keys. So with several workers, each may test a returning RSA key once. This was read in the code, and not measured.

## Profile-guided optimization

The profile merged 60 of cores and workers, 1,315 s of samples, from `reissue.toml` at 3,100 a second at d5f4be68. Only `lantern` was built with it.

| Runs of 40 s | Without | With |
|---|---|---|
| All seven, ms a certificate | 23.06, 21.32, 20.44 | 22.75, 22.34, 20.10 |
| That, over the lab's CPU in the same run | 6.13, 6.34, 6.36 | 6.37, 6.38, 6.36 |
| A first `go build ./cmd/...` on two cores of a crowded Zen 5, s, once | 134 | 267 |

**It is not kept.** It gains nothing that these runs can show, and every package is compiled twice. The file was 1.2 MB. The likely reason is that the time goes to the kernel, to assembly and to cache misses, which inlining does not touch.
Equal runs differ by up to 12% with the host, so the lab's CPU in the same run is the better yardstick.

## One processor for a light load, again

[The patch](../experiments/one-processor.patch) ran on a quieter host, on top of the new kernel. This time the lab did not have it.

| Runs of 40 s | Without | With |
|---|---|---|
| All seven, ms a certificate | 22.92, 22.73, 22.79 | 22.72, 22.56, 20.99 |
| The lab | 3.65, 3.62, 3.60 | 3.79, 3.79, 3.50 |
| The median wait, s | 3.59, 3.59, 3.59 | 3.70, 3.67, 3.63 |

It saves 1% in two pairs and 8% in the third, or about 5% by the lab's yardstick. But every run with it waited longer, and the wait must not grow. **It is not kept.**

## What is left

In that merged profile, from machines with IFMA, system calls have 15%, handshakes at the door 10%, owners' signatures 9% and allocation 9%. No function of ours but the Fermat test has over 2% to itself.
Huge pages for the program's code were not tried: they need a copy that is made executable, which the units' `MemoryDenyWriteExecute` forbids.
