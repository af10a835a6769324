# An old copy of `requests/` passed for current

**Found by** a model-run test of the core. The folder was backed up, fetched anew, and then put back. The operator was healthy, and called 322 of 322 acknowledged requests unknown.

**Cause.** The two tables were matched by a count of commits. A refetch starts that again and needs fewer, so the older copy had the higher count.

**Fix.** The upper half of the count is a random number, drawn whenever `recent/` is empty. Tables whose numbers differ are torn, and the slices are fetched again. Earlier releases have zero in both, so their disks open unchanged.

**Tests.** `TestAnOldCopyOfTheRequestsWithMoreCommitsIsNoticed`.

**Cost.** One more small commit in the life of a disk.
