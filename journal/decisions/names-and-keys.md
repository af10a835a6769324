# Names and keys

A trial of the first release certified `*.sch.uk`, Ed25519 points of small order, prime RSA moduli and Debian's weak keys, and refused `github.io`.

## A prime modulus costs an exponentiation

If n is a power of the prime p, then p divides 2^(n-1) - 1. So one exponentiation and one GCD find primes and their powers together. Nothing cheaper is
known to show that a number is composite. It takes 2.4 ms with `math/big`, and a whole request costs an operator about 0.55 ms. A quarter of the mixed load is RSA.

| Who tests | Cost to the busiest operator, for each certificate | |
|---|---|---|
| Every operator | about 0.7 ms, by arithmetic | More than doubles its CPU. |
| The front door, with `math/big` | 18% of one door's profile; a quarter by arithmetic, for a door with 30% of the load | |
| The front door, with AVX-512 IFMA for 2,048 bits | a fifth of that: 0.53 ms a key against 2.4 to 2.8 (`BenchmarkPrimeTest`, with and without `-tags purego`) | Still 21% of the busiest door's profile on separate machines, where refused requests came back, and 7 to 11% on `hard-day`. |
| That, with the lowest limb on a shorter path, and 16 times the memory of keys that passed | 0.45 ms against 0.62, by turns on a busier machine | |
| Three chosen operators, just before their yes | 3/7 of the keys that pass: 34% of those offered on the mix, and 21% on `hard-day`, against the busiest door's 30% | Not built. It needs all three honest, tests a key three times, and refuses only after the receipt. |
| Every operator, just before its yes, eight keys side by side | 0.28 ms a key that passes, on a busy machine; nothing for junk, or at the native door | Kept, but skipped after three yeses. |

At first the door alone made the test, on the argument that it only guards owners from their own software. But then one lying operator could
have a key certified for which anyone can sign, and no other rule rests on one operator. See [cpu-second-round.md](../superseded/cpu-second-round.md) for the price.

The assembly, for AVX-512 and for AVX2, has one key in each lane, and serves all three sizes. It sees only public numbers, a fuzz target holds it to
`math/big`, and `math/big` confirms any key that it fails. Keys that passed are remembered, since accounts come back. The
lab's subject keys never repeat, so that flatters no figure.

## Debian's list

The public lists are over 4 MiB each and could not be had here, nor could a licence for them be found, so none is shipped. A public CA refuses to start
with fewer than 32,767 keys listed. That stops an operator from forgetting, or from listing only a few leaked keys. It does not prove that all five files are there: a known
fingerprint from each would, and should replace the count once someone has the files. Only the three RSA sizes that those lists cover are accepted.

The hash that `lantern inspect` prints is of the whole SubjectPublicKeyInfo, and Debian's lists hash the modulus. Both are 32 bytes, so a line cannot say which it is. A key is looked up both ways.

## The suffix list

`x/net/publicsuffix` cannot be refreshed, so the list now comes from `weppos/publicsuffix-go`. The fault with `*.sch.uk` was of a kind: `sch.uk` is no suffix by the list's
algorithm, but everything below it is. The rule is now that no name with an ICANN rule below it may be certified or carry a wildcard. That also covers `*.kobe.jp` and `*.za`.

A file is taken only if it has the private section's last line, since a download that was cut short would otherwise drop every later top-level domain.
The operator does not fetch the list itself: that would be one more outside party able to change what all seven accept.

## accounturi

The release took any URL that ended in the thumbprint, because an operator cannot know another's `acme.url`. The choices were to put those URLs in the policy, which
would make a change of host name a decision of the quorum, or in each configuration. They are in `acme_urls`, like `caa_identities`, and the policy's URLs always count.
