# `lantern observations` said "passed" of a name that CAA forbade

**Found by** a model-run test of validation.

**Cause.** After a CAA refusal the name is checked again without CAA, to learn whether the client may revoke. That was stored like any pass, and so was a native revocation's challenge.

**Fix.** Such an observation has `control_only`, and is printed as that. Those stored earlier cannot be told apart.

**Tests.** `TestARevocationNeedsItsOwnChallengeAndNoCAA`.

**Cost.** 20 bytes for each.
