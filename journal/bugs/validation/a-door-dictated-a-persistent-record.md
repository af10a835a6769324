# One door could dictate a dns-persist-01 record

A client learns its account's URL from its front door, and lego writes that into the record's `accounturi`. Nothing in the record comes from the client's own key. So a lying door named an account of its own, the owner published
what lego made, and all seven operators then passed the door's key for the domain, and for every name under it. Each other method has the thumbprint of the client's key in its response.

Found by asking, of each input to a yes, which party chooses it. It was never released.

**Fix.** Only `accountdigest` counts, as in draft -04. `lantern request` makes it from the key, and a refusal no longer suggests a value, since that too is one operator's word.

**Cost.** A client that knows only `accounturi` needs a second record. A provider that changes its key needs new records. The Baseline Requirements still name `accounturi`.

**Not taken.** No check at the operators can help: the record is the same as that of an owner who means to name that account.

**Test.** The drill `TestALyingDoorGetsNoCertificateByARecordThatItDictates`, in which the door changes one header. Before the fix, the door's certificate verified.
