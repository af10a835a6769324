# An older order hid the certificate that let an account revoke

**Found by** an independent test of the ACME fixes. An owner with a newer certificate got 403 for a revocation at a door where it had also ordered earlier, and 200 at any other.

**Cause.** The door took its newest issued order for the names as the warrant, even one older than the certificate, and did not go on to search the log.

**Fix.** It passes over an order that its own screen refuses as a warrant.

**Test.** `TestOlderOrderDoesNotHideANewerCertificate`.

**Cost.** One more screen for each such order.
