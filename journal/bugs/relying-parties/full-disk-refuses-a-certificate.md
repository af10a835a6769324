# A Go client with a full disk refused a good certificate

**Found by** an independent test of the client libraries: with `StateFile` on a full disk, 10 of 10 first handshakes failed with "saving the view".

**Cause.** The handshake's result was joined with the error of saving.

**Fix.** A certificate that verifies is accepted unless the round showed a fork. `Run` and `Refresh` report the failure to save.

**Test.** `TestAViewThatCannotBeSavedRefusesNoCertificate`. **Cost.** None. Nothing else was tried.
