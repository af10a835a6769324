# newAccount told a deactivated account or a former key that it was valid

**Found by** an independent test of ACME, with one link down. It lasted up to a minute, and showed old contacts too.

**Cause.** For an account that had changed its key, the call asked a quorum only about the key before. The end is in the present key's record, and the contacts in the first one's.

**Fix.** It asks about those too, as a read of the account does.

**Test.** `TestNewAccountReadsNoStaleCopyOfAnAccountThatChangedItsKey`. **Cost.** Two more rounds for such accounts. Nothing else was tried.
