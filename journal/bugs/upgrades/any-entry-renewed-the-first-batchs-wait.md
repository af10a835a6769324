# Any entry renewed the first batch's wait for held requests

**Found by** the simulator: seeds 9300926 and 9304999, and 9314722 with `--amend --revoke`, at `8c5826c1`. A good request waited over 15 s, or the close was over 15 s late.

**Cause.** The first batch lingers until 10 s pass with no entry. New requests' entries counted too, and so did a held request's second one. So one hopeless request made a busy batch close 10 s late, however early it had opened.

**Fix.** Only the first entry of a request that the batch waits for renews the 10 s. The simulator's bounds are as they were.

**Test.** `TestOnlyAHeldRequestsEntryRenewsTheWait` failed, and the three seeds pass, as does 7000874 with `--revoke`. A build that runs each seed only until 25 s after an upgrade's first close failed 5 of 30,000 seeds under the old rule. With the fix it failed none of 60,000, nor of 30,000 with `--amend --revoke`.

**Left.** If the pause outlasts a close, a hopeless request still adds 10 s to it: `TestKnownBugAHopelessHeldRequestDelaysNewOnesAfterAnUpgrade`. For that long it looks like a slow one. So does one beside a held request that is entered in the last seconds before a close, which could still break the simulator's bounds.

**Cost.** New requests no longer buy time for a held one that is slow.
