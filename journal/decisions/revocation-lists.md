# Getting revocations to every reader

Operators agree on one list for each batch, and the window has its hash. This is about the rest: the bytes, how they travel, and what
each reader does with them. The aims were 3 bytes for a scattered certificate, and 5 µs to verify with 840,000 of 84 million revoked.

## The encoding

Gaps between sorted ranges, as varints, with the lowest bit saying whether a length follows. Measured, at random among 84 million:

| Revoked | 10 | 100 | 1,000 | 10,000 | 84,000 | 840,000 |
|---|---|---|---|---|---|---|
| Bytes each | 4.2 | 3.3 | 2.9 | 2.4 | 1.9 | 1.5 |

The other choices were only reckoned. A bitmap is 10.5 MB whatever is revoked. Rice codes would reach about 1.0 byte at 840,000 and
2.2 at 1,000, but need a parameter, a rule to make it canonical, and something else for ranges. A filter cascade as in CRLite needs the whole
set of certificates to build, and buys nothing where certificates are already numbered densely. The price of varints is that a batch
with under a thousand revocations costs over 3 bytes for each, which is beside 12 kB of signatures.

A list stays encoded in memory, with a mark every 32 ranges: 1.7 MB for 840,000, where decoded ranges would take 13 MB. Marks every 16 were no
quicker, since the binary search over them is the cost. Comparing keys by their first word took a look-up among 8,400 from 220 to 120 ns.

A verifier merges the live lists once, when they change. Looking in each of 336 would cost a hundred times more than one look-up.

`go test ./verify -bench Revoked`, with one key for each hundred indexes, 15 runs on a machine whose load was 4 to 9 times its cores:

| 840,000 revoked | Verify: least, median | The view | Parsing and taking it |
|---|---|---|---|
| none | 4.6, 5.0 µs | 34 kB | 0.3 ms |
| in one batch | 4.7, 5.6 µs | 1.6 MB | 13 to 20 ms |
| over 335 batches | 5.2, 5.6 µs | 2.7 MB | 220 to 290 ms |

So revocation adds about 0.6 µs. That machine could not show 5 µs even without it.

## How lists travel

1. Only by their own URLs. Simple, and a cache can serve them. But `/v1/view` saved to a file, and `Verifier.Update(ParseView(…))`, are
   what the first release documents, and both would stop working at the first revocation.
2. Only inside views and updates. Then a view has no useful bound (336 lists of 32 MiB), and a reader must take that from a liar before it can check
   anything. A bound on all live lists together would let anyone with many keys fill it, and so block revocation.
3. Both, which is what is built. The newest window of a view carries its lists, as it carries its amendments. A source sends what fits in 16 MiB,
   and in an update only lists of up to 16 KiB. The client fetches the rest by hash.

A window without its lists is refused whole, by verifiers and by stores. Taking the heads and fetching lists later would let a source choose to give a client
new certificates and no revocations, and the client would look current.

**A wrong first version.** A round of asking ended after 15 s, and after 2 s the next source was asked for the same list. On a link of 64 kB/s a
list of 1.3 MB needs 20 s, so that client would have taken no window for 14 days. Now the timeout and the wait for another source both last while bytes arrive,
up to 10 minutes and 30 s. A source that drips garbage can delay a round by those 30 s.

An export serves no updates, so its readers get every live list again with each view. That is left as it is.

## In the store

Lists are copied by a loop of their own. As one more kind of gap they would have queued behind 5 GB of entries, and an operator with an empty disk
approves no key until it has them all. It needs one old window for each 336 batches to know which exist. All lists stay in memory, which grows by
about 100 bytes for each key ever listed.

## Chromium and listed keys

The profile takes ranges of serial numbers. Chromium 156 loaded one with 840,000 more of them (15 MB), and refused and accepted the right sites.

For keys there is the CRLSet's `BlockedSPKIs`. It was not tried. By Chromium's source it is in a header with a 16-bit length, so it holds about 1,400, which
one person could fill. It would also replace the browser's own CRLSet, and be replaced by the next that it downloads, without a sign.

So the command finds the entries that have a listed key. To read 5 GB for each new key would be too much, so the profile keeps 8 bytes for each live entry,
672 MB in all, and matching them takes 1.2 s. The digests are salted: against 84 million plain 8-byte prefixes, 2^38 tries give a key whose listing
takes some stranger's site down. This is the one reader that must search the log.

## Smaller decisions

- `lantern verify` used to ask no one if what it held was enough. A standalone certificate then always passed. It now asks first.
- A handshake does not wait for a window just to check revocation. Whoever can block the sources wins either way, unless the client fails closed, and that is its owner's choice.
- `lantern renew` serves the old certificate for a day after a renewal, for clients that are behind. After a revocation that is the one certificate
  that must not be served, so it is deleted.
- `lantern watch` at first raised no alarm for a revoked entry with an unknown key. But a thief can use a certificate for an hour and then revoke it, so it does.
