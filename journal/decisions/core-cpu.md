# What a core spends on each certificate

## The problem

With four workers each, on 8-core machines, an operator's core was the limit: about 16,000 native certificates a second, and 4.3 cores
at the busiest door for 3,000 a second through ACME. Its profiles were flat but for one thing:

| | Native | ACME, busiest door |
|---|---|---|
| CPU in 15 s | 80.3 s | 64.2 s |
| Marking, in the background and by assists | 12.9 + 5.8 s (23%) | 7.2 + 6.7 s (22%) |
| Live heap | 1.29 GB | 0.56 GB |

## The collector

Each collection marks the whole live heap, so its cost is the rate of allocation divided by the headroom. The headroom was capped at 512 MiB,
so that an operator with no workers fits in 1 GiB. A core with workers may have 3 GiB, but had the same cap.

It now aims at 2,560 MiB, with up to 2 GiB of headroom. The headroom is still four seconds of allocation, so a quiet core takes no more than before.
Nor does one whose live heap leaves nothing of the aim. This was not measured at full load: one machine cannot make a core allocate fast enough.

## Work not done

Each figure is one short run on a busy machine.

| Change | Before | After | Benchmark |
|---|---|---|---|
| A usual RSA key's thumbprint comes straight from its DER | 2.0 µs, 1,456 B | 0.54 µs, 48 B | `RSARequest` |
| An order's ID is hashed on the stack | 0.52 µs, 640 B | 0.35 µs, 0 B | `RSARequest` |
| A request's encoding is allocated once | 1.2 µs, 3,528 B | 0.53 µs, 1,280 B | `RSARequest` |
| A plain JWS is read with no general decoder | 9.8 µs, 27 allocations | 3.4 µs, 12 | `Parse` in `jws` |
| So is a compact submission, here of 1,000 | 8.8 ms | 1.6 ms | `ReadSubmission` |
| An account's RSA key is not encoded again at each read | 4.3 µs, 2,528 B | 0.05 µs, 0 B | `Canonical` |

The two direct readers decide nothing: they take one plain form, and leave all else to the general decoders, errors included. Fuzz tests demand that both ways agree.

Smaller changes have no benchmark of their own. Parcels, orders and accounts are encoded into buffers of about the right size, an order's receipt is not scanned again for each poll,
and "not yet" errors are put into words only on demand.

On one machine, with a worker each and about 270 orders a second, the busiest door's core allocated 717 MB in 20 s where it had allocated 978 MB.
That includes a change to the link's buffers, which were 78 MB or more of the 978. Its CPU went from 5.9 to 5.6 s, which is within the noise of one run.

## Wrong guesses, and what is left

- `source.String` seemed to be 1.9% of the CPU. It only formats an IPv4 address. The profile charges a collector's assist to whoever allocates next, so read profiles with `-ignore gcAssist` too.
- Accounts seemed to be read from the B-tree each time. They were already cached. A miss cost more than it should, for encoding the key again. And the cache forgot everything when full, so at 3,500 orders a second `accountOf` was a quarter of the time under the orders' lock.
  It now has two generations, and an ask's or a request's account is read before the lock is taken. That gain was not measured.
- A pool for the bodies of native calls was left out. A slow caller would hold a large buffer for which it has not been charged.
- The signatures of a CSR and of a finalize were 3.4% of the door's core. Sending them to a worker needs a new message and a round trip for each order, and was not tried.
- The slow test of a new account's RSA key still runs in the core: a tenth of its CPU in the run above, while the accounts were new. With an account for each site it should go to a worker.
- HTTP/2's write scheduler looks at every open stream, and was 3% under native load. `net/http` offers no other.
- A native answer repeats each parcel's holds, and encoding those answers was 3.1 GB of the 34 GB allocated.
