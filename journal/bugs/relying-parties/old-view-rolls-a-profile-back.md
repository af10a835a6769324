# An old view took revocations out of a Chromium profile

**Found by** a model-run test with Chromium. After `heads --chromium --view OLD`, a site that had been refused as revoked loaded again.

**Cause.** Only the command's default state file kept a profile from going back. `--view` and another `--state` went round it.

**Fix.** `Profile.Write` itself takes a lock, merges the view into the profile's own, and fails with an older one. The heads are dated no later than the next close, so an old view does not restart Chromium's 47 days.

**Tests.** `TestAnOlderViewTakesNoRevocationBack`.

**Cost.** Each write verifies the view once more.
