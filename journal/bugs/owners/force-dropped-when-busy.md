# `renew --force --new-key` did nothing, and exited with 0

**Found by** a second independent test of the owner's tools. The timer had the directory.

**Cause.** A busy site counted as one that the other run takes care of, but that run has not heard of the flags.

**Fix.** With `--force`, a busy site has an error, and the exit status is 2. Its state stays `busy`.

**Test.** `TestAWishIsNotDropped` and `TestABusySiteFailsOnlyAForcedRenewal`.

**Cost.** The owner must give the command again.
