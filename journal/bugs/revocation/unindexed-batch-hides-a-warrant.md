# A door whose index of names lacked a batch gave a rightful revocation a final 403

**Found by** a model-run test of the routes, with `name_index = false`, and by default in the seconds after a close.

**Cause.** The search for the account's later certificate took "the index cannot tell" for "there is none". So it did an entry that it could not read, and a name's fifth bundle.

**Fix.** It reads such a batch through, up to 128 more bundles for one call. If anything is left unread and nothing is found, the answer is 503, and an endorser's is "not yet".

**Tests.** `TestAWarrantIsFoundOrInDoubtWithNoIndexOfNames`, which failed before.

**Cost.** A stranger's call can read 228 bundles, in place of 100. A door with no index and large batches says 503 for good, so the owner must use another.
