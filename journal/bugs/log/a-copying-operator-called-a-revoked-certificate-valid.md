# An operator that was copying the log called a revoked certificate valid

**Found by** a model-run test of every route's answers at an operator with a new disk.

**Cause.** The certificate's key was listed in the open batch, and its own batch was not yet copied. `Judge.Revoking` dropped that error, so "cannot tell" became "no".

**Fix.** The error reaches the page, which says that it cannot tell: for a certificate, an entry or a name.

**Test.** `TestAnOperatorThatCannotTellOfARevocationVouchesForNothing`.

**Cost.** While any key is listed, such an operator vouches for no certificate whose request it has yet to copy.
