# One bad byte made a full-history mirror delete the whole batch

**Found by** an independent test of mirrors. The operators had pruned, and one bit flipped at the only archive. It deleted the batch's 39 sound bundles, and its tip then hid all older batches from new mirrors.

**Cause.** A damaged file becomes an unfinished copy. When no source had the batch, the mirror stored its outline, and that removed the copy. `retained_from` moved past the hole, and followers asked for nothing below it.

**Fix.** Only the retention setting removes a copy. A copy that lacks only its outline is finished from any source's outline. The tip's new `older_kept` tells followers how far below `retained_from` to ask.

**Test.** `TestDamageAtTheLastArchiveLosesOneBundle`.

**Cost.** A field in the tip, which older readers ignore. A follower asks again every few seconds for each hole. The sound bundles of a damaged batch are kept, and not served until it is whole.

**Not taken.** Keeping holes out of `retained_from` breaks its meaning for released auditors. Asking below it without a hint makes every new mirror poll for all pruned history.
