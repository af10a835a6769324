# No status for a short entry after its close

**Found by** the check of the promises, on a starved machine: for 13 s after a close, every honest operator answered `tryLater` about short entries. A later model-run test met it for old certificates whose fifth validator was down.

**Cause.** Such an entry is proved in the newest signed slice. If the open batch has a slice but no entry, that slice's size counts the null entries which begin the batch, and the log does not hold those yet. The proof failed, and the whole status with it.

**Fix.** `Reading.prove` then leaves out the inclusion, as the API allows.

**Tests.** `TestAShortEntryHasItsStatusWhileTheNextBatchIsEmpty`.

**Cost.** Until the batch has an entry, that status has no receipt.
