# The threshold signature: a list of ML-DSA signatures, or threshold BLS

A quorum signs each window, and every relying party fetches the result each hour. Threshold BLS is the usual answer and is
far smaller, so we built it beside the plain list: `experiments/threshold-bls` runs Pedersen's distributed key generation
among seven parties (drand/kyber v1.3.3, BLS12-381, signatures in G1), also with a dealer that spoils a share.

## Measured

One core of a shared AMD EPYC machine, Go 1.26, a 100-byte message, the range of three runs of `go test -bench . -count 3`
in that directory. ML-DSA-44 is circl v1.6.5, with keys already unpacked.

| | ML-DSA-44 list | Threshold BLS |
|---|---|---|
| A quorum's signature | 12,100 bytes | 48 bytes |
| Public keys | 9,184 bytes | 96 bytes |
| Making all seven keys | 0.30 to 0.31 ms, no messages | 58 to 76 ms, up to three broadcast rounds (network not counted) |
| One operator signs | 99 to 106 µs | 188 to 252 µs |
| Combining five | nothing | 6.8 to 7.1 ms, checking each share |
| Verifying a quorum | 77 to 88 µs | 1,080 to 1,250 µs |

As shipped, each operator also cosigns the checkpoint, which doubles the list's signatures and their time. A full window
has 16,307 bytes, 40,558 with five signers, and a view with all seven has 50,262. With BLS it would have about 16,400: the
heads dominate, so a signature 250 times smaller makes the download only three times smaller.

## What each can prove

| | List | BLS |
|---|---|---|
| Five operators signed | yes | yes |
| Which five, so that they can be matched with an entry's validators | yes | no |
| Who signed both sides of a fork | yes, at least three | only that it forked |
| A late signer makes more certificates usable | add its signature | nothing to add |
| Holds against a quantum computer | yes | no |

The experiment's test shows the cause: all 21 quorums produce the same 48 bytes.

## Choice

The list. The first promise is that the same five operators validated and signed, and a signature that hides its signers
cannot express it. The price is 34 kB more for each relying party each hour. The list also needs no broadcast channel at the founding,
and no resharing when a member changes.

A BLS multi-signature with a bitmap of signers would name them in about 49 bytes, with no key generation protocol. We did not
build it: it is not post-quantum either, which is the reason to use Merkle Tree Certificates at all. We measured only
kyber's default BLS12-381 backend; a faster one would narrow the gap in time and change nothing above.
