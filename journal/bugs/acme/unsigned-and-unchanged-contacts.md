# One operator could rewrite contacts, and unchanged ones spent a limit

**Found by** a model-written review, and by a host's 115 renewals with acme-tiny, of which 14 got 429.

**Cause.** Contacts were a door's word, with a revision number. The door counted and stored a change before it compared anything.

**Fix.** [Contacts need the owner's signature](../../decisions/accounts-from-the-log.md#contacts). If a quorum has just those contacts, the call counts nothing.

**Tests.** `TestOneOperatorCannotRewriteContacts`, `TestAnUnchangedContactIsNoChange`.

**Cost.** A signature check at each operator, and the call's bytes on each disk.
