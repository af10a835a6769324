# CPU for each certificate, again

The targets were twice the release's certificates per CPU-second on `mass-reissue` and `hard-day`, and 1.65 times on `clean-http`.
**All three are missed.** The savings below about pay for checks that the release did not make.

| Issued per CPU-second of the busiest operator | `mass-reissue` | `hard-day` | `clean-http` |
|---|---|---|---|
| The release (5c28eba) | 820 | 601 | 2,554 |
| Every operator tests RSA moduli, with `math/big` (seed 31; overloaded, at 20,000 a batch) | 539 | | 2,426 |
| Fewer wake-ups and allocations (likewise) | 578 | | 2,519 |
| The test with AVX2 | 713, 709 | 549, 570 | 2,533 |
| That, with a profile-guided build (not kept) | 732 | | 2,442 |
| No test after three yeses | 881 | 672 | not run: it has no RSA keys to certify |
| The last against the release | 1.07 | 1.12 | 0.99 |

Each figure is one run, on an otherwise idle 32-core AMD EPYC machine without AVX-512, so a difference under 5% means nothing. The release's
`mass-reissue` run waited most for its host's cores, which may flatter that ratio. The runs were cut down:

```sh
lantern-lab run scenarios/mass-reissue.toml --seed 32 --set 'load.sizes=[14000]' --set load.batches=2 \
  --set 'consortium.period="10s"' --set consortium.cores=3 --set 'load.burst=[]' --set 'brownout=[]' --set 'event=[]'
```

`hard-day` had 10,000 a batch and one operator dead, but none slow, and `clean-http` 33,000. That period allows a site 5 s, and the mixes have good sites that
take 20. So every build rejected the same 192 and 182 good requests, and broke the scenarios' bounds. Peak memory at full size was not measured.

## The test of RSA moduli

It had to move from the door to the operators ([names-and-keys.md](../decisions/names-and-keys.md)), and then cost more than everything else.

| Milliseconds for a 2,048-bit key | With AVX-512, busy | Without, idle |
|---|---|---|
| `math/big` | 2.9 | 4.9 |
| AVX2: four keys side by side, in limbs of 27 bits | 1.14 | 1.44 |
| That, without the products by zero at the rows' ends (not kept) | | 1.41 |
| IFMA: one key across the lanes (replaced) | 0.45 | |
| IFMA: eight keys side by side | 0.27 | |

**A wrong guess.** With IFMA the test was 13% of an operator, and that looked like its price. On the first machine without, it was 58%.

With AVX2 it was still a third. But the test depends on nothing but the request, whose ID covers both keys, so one honest operator's is enough.
An operator now skips it once f+1 others have said yes. The first honest operator to say yes has heard at most f, and so always tests. Those that
follow the scouts wait up to a few seconds for the third yes, at random, and not when a close is near. That halved the test's CPU; 3/7 is the least.

The price: three liars, who can already break agreement, could have a prime certified, where a name takes five. While three operators still
run the release, which makes no such test, their yeses spare the others too. For that, the shortcut [was deleted](../bugs/validation/prime-modulus-on-others-word.md).

## Smaller savings

In profiles of `mass-reissue` and `hard-day`, CPU outside that test fell by about a quarter against the release.

- **One beat.** A UDP socket in Go's poller wakes a thread for each packet, whether or not anyone waits. The resolver's sockets are now outside it, and are
  read at the same moments as the sites', every 4 ms. On `hard-day`, reading replies fell from 5.3 CPU-seconds to 0.9, and the scheduler from 7.4 to 3.2.
- **Allocation.** Sessions, queries, timers and buffers are used again, denials are read without building their records, and observations are
  encoded by hand. Fuzz targets hold the last two to their libraries.

None of it shows against the release on `clean-http`, where the door, the accounts' look-ups, the rules for keys and synced evidence take it back.

## The floor

| Share of an operator | `clean-http` | `mass-reissue` |
|---|---|---|
| System calls, mostly one TCP connection and three or four DNS queries a name | 32% | 33% |
| Owners' signatures | 28% | under 2% |
| RSA moduli | | 20% |
| TLS handshakes with sites | | 6% |

Those are 60% of each. Were all else free, the ratios would be about 1.65 and 1.75. On loopback the kernel charges some of the sites' work to
the operator, so real networks may differ.

| Not built | Why |
|---|---|
| No AAAA query where A answers | IPv6 is tried first, so it would change which server is judged. |
| A cache of parents' CAA answers across requests | By arithmetic, under 1%. |
| Skipping the calls that a connection on loopback does not need | It would gain only in the lab. |
| The two spare operators not checking | Up to 7/5, but a certificate would have no validator to spare. |
