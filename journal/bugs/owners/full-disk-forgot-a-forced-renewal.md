# On a full disk, a forced change of key was forgotten without a word

**Found by** a model-run test of the owner's tools. `renew --force --new-key` failed, and said that the next run tries again. With room again, that run found the site not due.

**Cause.** The wish is kept in a file, and that write had failed too.

**Fix.** That error says to give the flags again. A full disk leaves nowhere to keep them.

**Test.** `TestAForcedRenewalThatCannotBeNotedSaysToAskAgain`.

**Cost.** None.
