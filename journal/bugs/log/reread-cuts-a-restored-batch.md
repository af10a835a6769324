# An archive could cut off a batch's file while it was being put back

**Found by** CI: `TestTheLastArchiveServesABatchThatCanBeReadAgain` gave up. It did so in 54 of 600 runs side by side, with the file shrunk from about 19,800 bytes to 1,472. After the fix it failed in none of 600.

**Cause.** A copy that resumes took the file's size, read it, and then set it to that size, meaning only to lengthen a new file. What was written in between was lost, as when the last copy of a batch is restored beside a running mirror.

**Fix.** It never sets the size. The first bundle that is added lengthens the file anyway.

**Test.** `TestABatchThatIsBeingPutBackIsNotCutOff`. **Cost.** None.
