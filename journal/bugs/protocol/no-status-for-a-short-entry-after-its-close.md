# No status for a short entry after its close

Open. It costs time.

**Found by** the check of the promises, on a starved machine: for 13 s after a close, every honest operator answered `tryLater` about short entries of the closed batch.

**Cause.** A short entry's inclusion is proved in the newest signed slice. If the open batch has a slice but no entry, that slice's size counts the null entries which begin the batch,
and the log does not hold those yet. The proof fails, and the whole status with it.

**To see it.** In the cluster of package `slicehost`, leave an entry short, pass the close, have a revocation granted, and ask for the status: "entry 259: not held yet".
That this is what the check met is likely, and is not confirmed.

**A cure, not tested.** `Reading.prove` can leave out the inclusion of a closed batch's entry when the proof gives `logstore.ErrNotYet`. The API allows that.
