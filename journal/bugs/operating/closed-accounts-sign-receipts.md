# An operator that could not open its accounts signed receipts

**Found by** an independent test of leads. Another process had the lock on `accounts.db`. With two others down, 20 of 20 good requests were rejected after their receipts.

**Cause.** Every yes looks its account up first. Admission refused holds only for a failure to store evidence or orders.

**Fix.** It also refuses them while no account can be looked up.

**Tests.** `TestTheNodeIsToldWhyNoYesCanFollow`.

**Cost.** Such an operator holds no revocation either, though one that is signed with the certificate's key needs no account.
