# `revoke --compromised DIRECTORY` passed over a certificate in silence

**Found by** a second independent test of the owner's tools. The served certificate came from a CSR. It stayed valid, and the exit status was 0.

**Cause.** A certificate whose key was not found was skipped.

**Fix.** The other keys are revoked, and the command fails, naming each that is left.

**Test.** `TestRevokingASiteNamesAKeyThatItLacks`.

**Cost.** None.
