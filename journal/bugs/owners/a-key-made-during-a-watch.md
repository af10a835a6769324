# `watch` raised the alarm for a site's own new key

**Found by** a model-run test of mirrors and readers. The site renewed while the closed batches were read.

**Cause.** Only a watch that follows read the keys again.

**Fix.** Every watch does, after each new window and before it reports entries of the open batch.

**Tests.** `TestAKeyThatIsMadeDuringAWatchIsKnown`.

**Cost.** The keys are read up to three more times.
