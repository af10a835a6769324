# Reading the open batch

**The problem.** With `instant`, a certificate is valid for up to an hour before its batch closes. Meanwhile the page denied its name, `watch` and the search for a stolen key's
certificates missed it, and no mirror had it.

## What a source serves

| Option | Why, or why not |
|---|---|
| The checkpoint and tiles alone | Stock tools need those, so they are served. But a checkpoint names no batch or policy, and lacks the subtree signatures that a standalone certificate is rebuilt with |
| Outlines and bulk reads of the open batch | Their paths are immutable, and these would not be |
| **Those tiles, and the newest signed slice** | Chosen. Tiles of level 1 are an outline, so one function gives readers a batch that they already know how to check by bundle |

A slice does not count as a change of the store, or every waiter on the tip would wake each second.

## How often a mirror looks

A slice with seven signatures is 51 kB, as much as a thousand entries. By calculation, for one mirror at 250,000 entries an hour, which are 0.3 GB a day:

| Option | Signatures a day |
|---|---|
| Every slice, from one source | 4.4 GB |
| Every 10 s, from all seven | 3 GB |
| **Every 15 s, from three, each asked only for more than the last gave** | 0.3 to 0.9 GB |

One of three is honest. Two that are silent cost 5 s each. At the close the mirror copies its full bundles from its own open file, and fetches the rest.
In the drill, on loopback, a mirror had an entry 13 s after its certificate. It has not been measured under load, or with 300 mirrors.

An audit checks that the checkpoint extends the window, and the tiles of its last entry. Reading all of the open batch would double the cost of a sample, and the close brings it anyway.

## BoringSSL at draft 9

BoringSSL 698c3e895's `VerifyCertificateChain` was given a P-256 certificate that seven processes issued at draft 9, and the vectors. The anchor was a CA certificate with a throwaway key.

| Certificate | Result |
|---|---|
| Compact, with the window's subtree trusted | Accepted |
| The same with no subtree, or with one bit of its hash changed | Refused |
| Standalone | Refused: it has no signature by the anchor's key |
| Standalone, with that key's signature added | Accepted, and it counts five valid cosigners. So our signatures and their encoding are the draft's |
| The vector with one changed signature, likewise | Four cosigners |
| The vectors with a changed name or path | Refused |
| Any of draft 5 | Refused: unknown algorithm |
| For an Ed25519 key | Refused: it cannot parse the key |

The last was met by accident, and looked at first like a fault of ours.
