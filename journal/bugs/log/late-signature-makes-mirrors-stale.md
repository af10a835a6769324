# A signature shown only to the auditor made honest mirrors stale

**Found by** a review of the audit, and shown by an independent test of it. The same test had one source hide two signatures from `heads --chromium`, which then marked 416 of 12,000 good entries as revoked.

**Cause.** The audit held every source to the union of all views. The profile cannot tell a hidden signature from one that was never made.

**Fix, of the audit.** A signature is owed only if three references have it, or all of them if there are fewer.

**A limit of the threat model.** The profile, when every source that it is given hides signatures. Marking nothing would accept entries that lack a quorum, so it fails closed. One honest source cures it.

**Why there is no cure.** Take two histories: in one, operators 6 and 7 never signed; in the other they did, and every source drops their signatures. The profile's writer reads
the same bytes in both, so it writes the same profile. In the first it must mark the entries, or Chromium accepts what lacks a quorum. So it marks them in the second.
Nothing signed says who else has signed, and if it did, a quorum could claim a signature that was never made. Asking the operators too only adds sources, against the user's choice.
Keeping the old profile while signatures are missing would let one operator's outage stop all revocations.
Format 3 changes nothing here: its signed sizes are more signatures that a source can drop. The next window could commit to the signatures on this one, but then its leader could hide them from every reader.

**Tests.** `TestASignatureShownToTheAuditorAloneBlamesNobody`; `TestTheOnlySourceCanHideSignatures`. **Cost.** A mirror that withholds a signature which only two references have is `ok`.
