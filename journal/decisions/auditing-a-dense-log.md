# What an audit must check of a dense log

In format 2 a batch's head is a subtree of the log, and is all that a certificate leads to. In format 3 certificates lead to two subtrees that can reach back into
earlier batches, or to the whole log. So a window can list the true batches and still sign a root with other entries in it. Comparing rows cannot see that.

| Option | Cost | Verdict |
|---|---|---|
| Tie each bundle to the newest root by tiles, as in format 2 | Two requests a bundle | Kept, but it says nothing of older roots, subtrees or padding, and a sample or `--skip-tiles` misses most of it |
| Compute each window's subtrees from tiles | Several tiles a window, and a pruned source lacks those of level 0 | No |
| **Edge and outline give this window's hashes, and the edge alone gives the last window's root** | One edge and one more window a batch | Chosen. It needs no entries, and its evidence is two windows, an edge and an outline |

A mirror makes the second comparison too, if it has the earlier window when it fetches the edge. It usually does, but not always while it catches up from the newest batch.
At first it served such a window: `TestAWindowThatRewritesTheLogIsNotServed` failed.

**Cosignatures.** A wrong one fails the view. For a withheld one the audit compares who counts for an entry, and not which signatures are there: a late signature on a
window rightly replaces a slice's. It probes the last entry under each cosignature, in the view, in updates and in the tip, from which mirrors learn of it.

**A standalone certificate** leads to a slice's root, which no window has. So `audit --cert` and the status page compare its entry with the log's, byte for byte.
A verifier cannot do that, and accepts any index in the batch's range. The page therefore has an answer that `lantern verify` lacks: signed, but not in the log.

**Not checked.** That the slice's root in a standalone certificate is consistent with the log, and anything of the open batch.
