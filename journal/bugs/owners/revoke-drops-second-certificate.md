# revoke of a file with two certificates revoked one

**Found by** an independent test of the owner's tools. It exited with 0, and the second still verified.

**Cause.** Later blocks were taken for a chain.

**Fix.** A file with two different Lantern certificates is refused.

**Test.** `TestRevokeDropsNoCertificate`.

**Cost.** None.
