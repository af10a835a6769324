# Format 3

**Problem.** A certificate should be usable a second after it is validated, and not at the hour. In format 2 nothing about an entry is known before the close: a batch is aligned to
its own size, so even the index waits. And the draft had moved: BoringSSL dropped -05, Chrome's policy asks for -09, and Chromium 156 still reads only -05.
[formats.md](../../docs/reference/formats.md#format-3) has the result. Times below are the least of 30 to 100 short runs on one core of a machine whose load was 50 or more.

## Where a batch starts

| Option | Index known at once | Cost |
|---|---|---|
| Align to the batch's size, as in format 2 | no | |
| Align to the policy's `capacity` | yes | up to 2^20 null entries a batch at the default, and a hard limit on its size |
| **The next multiple of 256** | yes | the batch is no subtree, so a row needs the draft's two: 152 bytes, not 80. A full window has 51 kB, not 27 |

An empty batch takes its 256 null entries too. Placing it at the log's end, as format 2 does, would make the start depend on the size again, for a slice that has only revocations.
A row keeps the batch's own head, so that outlines, bundles and mirrors work as before. It also has the size before the batch, because the oldest row's subtrees cannot be derived without it.

## Hashing the two subtrees as the batch grows

The log's edge forgets them: the left one is merged into a larger node as soon as its sibling fills. Reading them from the store at the close would put I/O into a pure function.
Recording the left one whenever the split point moves works, but has a case for each way in which it can move.

`mtc.Frontier` instead never merges across the batch's start. It holds the edge at the last window, the batch's full subtrees in the log's alignment, and the batch's own edge.
Any node that spans the split point contains the first null entry, so none is held, and the root and both subtrees are folds over one list.

| Entries in the batch | Head, subtrees and root | State |
|---|---|---|
| 1,101 | 7.6 µs | 592 bytes |
| 250,000 | 11.6 µs | 944 bytes |
| 23 million | 18.0 µs | 1,552 bytes |

A signed root does not vouch for the batch's own edge, which is aligned differently. Whoever takes a frontier from a peer must have it covered by something else.

## The window is the closing slice

| Option | Drawback |
|---|---|
| Two objects, each signed | two records to sync, and a state in which one is signed and the other is not |
| The head is the whole window | every message, record and proof about a head may have 51 kB |
| **The head has the hash of the window's rest** | a window's hash takes two steps |

So every head has 321 bytes, one signature serves both, and two heads prove double signing whether or not they close a batch.

## Signed sizes

An entry with five validators, one of which dies before the close, would have a standalone form and never a compact one. A view therefore carries that operator's last subtree signature, with a consistency proof: 2.5 kB and a hash for each level.

- **Which key signs.** The first idea was to cap a signature at the size where its key retired. That needs sizes of windows which have left the view. Instead the size picks the batch, and the batch picks the key. A larger size by a retired key is simply invalid.
- **Beyond the window.** An operator can miss the close and sign the next slice. Proving only smaller sizes would leave its entries waiting for an hour, so the proof runs in either direction.
- **Merging.** A proof is against one root, and a verifier cannot prove it against the next. Dropping it would let a source take back what the verifier knew, so the older window stays while it has an operator's farthest size.
- **A wrong guess.** The first merge kept a size if it beat those on newer windows. A source that sent a smaller one each hour then made the reader keep every window, until its view was too long to save.
  The random test compared signers and did not count windows. `TestAViewHasOneSignedSizeForEachOperator` does.

Older signed windows stay in views too, since nothing else counts for a batch that is not `instant`.

## What a verifier gives up

A window cannot confirm a slice's root, so five keys of a batch's time can forge a standalone certificate for it even against a verifier that has the window. In format 2 they could not.
Two cures were weighed and not built. A consistency proof in the certificate cannot exist before the window does. Demanding three keys that are still in force would end honest certificates after three rotations.
The verifier does check the index against the batch's range, and any range that is a trusted subtree against its hash.

Later keys count for an earlier entry, since any later slice may complete it.

## Speed

| `BenchmarkVerify`, three alternating rounds | Before | Format 2 | Format 3 |
|---|---|---|---|
| compact | 4.31, 4.32, 4.91 µs | 4.34, 4.42, 4.56 | 4.56, 4.57, 4.72 |
| standalone | 80, 82, 85 µs | 79, 85, 134 | 82, 83, 87 |

At first format 2's compact form took 4.48 to 4.75 µs against 4.20 to 4.27, for finding the batch from notAfter and the row from the index. Building the validators' identifier with no strings, and a cheaper search, took most of that back. They were not timed apart.

On a quiet 32-core AMD EPYC, with 7b43e8ed and 119e2c9d in turn, three runs each on one core: the compact form took 5.66 to 6.10 µs before, and now 5.05 to 5.21 in format 2 and 5.11 to 5.21 in format 3.
The standalone form took 145 to 148 µs, and now 146 to 149 and 142 to 151. So the 5% above was noise.

## Other verifiers

OpenSSL's branch for the draft (17982124b2) was run in TLS handshakes at draft 9. [relying-party.md](../../docs/reference/formats.md#other-verifiers) has the results. The draft's own `demo` needs Go 1.27, and was not run.

- **Its server first sent no compact certificate at all.** The client names a landmark only once it has the hashes of all subtrees up to it, and we had left out those with only null entries. Hence `Window.LandmarkSubtrees`.
- **Go 1.26 cannot parse draft 9.** `crypto/x509` takes only strings in a name, and the issuer is now a relative OID. No `crypto/tls` client of that release can reach a site with such a certificate. This weighs on which draft a new consortium should get.

The release before this one was run on the vectors of draft 5 and on a policy and a certificate of draft 9. It refused all that is of format 3.

## A second reading

The checker's reader of format 3 was written from the manual and the vectors alone, before its author opened the code. It had the published result of every vector of format 3 at its first run.
It agreed with four logs of `lantern-lab history`, of 56 windows and 41,205 entries, on each entry's form, every root, both subtrees, the edges and the signed sizes.
The manual had left out that a view's windows may be bare, what the `ETag` has of signed sizes, and which policy's draft demands a new cosigner ID. Three of its conflicts were too vague to code.

A throwaway test then gave both verifiers the same random logs. They crossed the formats, changed `instant`, the draft, keys and seats, and reached the verifiers as late and partial views. Compact certificates were also held to a table of who had signed how far.

| In 167 logs | Cases | Disagreements |
|---|---|---|
| Honest certificates of both forms, some with a slow clock | 14,033 | none, after [one fix](../bugs/relying-parties/slow-clock-refuses-a-fresh-certificate.md) |
| Entries in no log, signed with five keys of any revision, on odd indexes, ranges, drafts and dates | 13,688 | none |
| Signed sizes at the bounds of batches, by a key of any revision | 9,235 | none |

Nothing was found that verifies with fewer than five validators' keys. Reading found three lesser faults:
[greased certificates](../bugs/relying-parties/greased-certificate-fetches-no-window.md), [window numbers](../bugs/relying-parties/window-numbers-wrap.md) and [a fork that two windows hid](../bugs/relying-parties/first-window-of-format-3-hides-a-fork.md).

Both verifiers took a third of the five-key forgeries, which is the loss described above. It holds for a batch that is not `instant` too, and a third cure was weighed for that: let the range's end pick the keys, as a signed size does,
and check the root if the end is the batch's own. The forger then names the end of the next batch, whose root a later window no longer has. It was not built.
