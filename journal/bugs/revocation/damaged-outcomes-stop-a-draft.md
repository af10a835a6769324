# A damaged outcome list stopped drafts and the sweep

**Found by** an independent test of the operator's tools. After one flipped bit `revoke draft` failed at that operator, and its own sweep failed without mending the file.

**Cause.** The search for second entries passed over a missing list but not a damaged one, and the sweep read the folder past the operator's archive.

**Fix.** A damaged list counts as unread, which a draft notes. The sweep reads through the archive, which fetches the list again.

**Test.** `TestASecondEntryOfARequestIsNoRenewal`. **Cost.** None.
