# Deleting the notes hid all later ones of that batch

**Found by** an independent test of validation, which removed the notes as the manual allows. The next 101 noes had no note, and no space was freed.

**Cause.** The operator kept the deleted file open, and went on writing to it.

**Fix.** Pruning, twice a second, lets go of an open file whose name is gone.

**Test.** `TestNotesMayBeDeletedWhileTheyAreWritten`. **Cost.** Up to 32 `stat` calls a second. Notes of the half second after a deletion still go with the file.
