# On a full disk, `renew` dropped an interrupted request

**Found by** a reading of the owner's tools.

**How it showed.** In a test where no file could grow, the timer removed `pending.json`, which had a receipt, and left no note in `keys/`. The certificate was never collected.
For a `--csr`, the run even succeeded.

**Cause.** Any failure to make the order was blamed on the request's flags, even one to write `pending.json` again. The request was then forgotten whether or not its note was written.

**Fix.** A lack of space fails the run, and drops nothing. A request whose flags cannot work is forgotten only once it is noted.

**What failed.** An independent test of the fix, on a really full disk, still lost a request whose receipt could not be saved. That error ends the order, which now keeps its request too.
Keeping it after any lack of space was worse: another test found that one `request` with a full web root then stopped the site's renewals (`TestAFullWebRootLeavesNoRequestBehind`).

**Tests.** `TestAFullDiskDropsNoRequest`, which uses a limit on file sizes for the full disk, `TestARequestWhoseReceiptFindsNoRoomIsResumed` and `TestARequestThatCannotWorkStaysUntilItIsNoted`.

**Cost.** If the flags cannot work and the note cannot be written, the site is not renewed until one is mended. Each run fails, and names both.
