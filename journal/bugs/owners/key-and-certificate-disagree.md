# cert.pem and key.pem could disagree after a crash

**Found by** the design of renewal, as a known limit. A crash between their two renames left a pair that no server could load, until the next run.

**Cause.** One rename changes one file.

**Fix.** For the change, the key and both forms become links through one link, which a rename turns from the old contents to the new. They then become plain files again. The next run ends a change that was cut off.

**Test.** `TestKeyAndCertificateChangeTogether`, which stops after each step.

**Cost.** About twenty more syncs at a change of key, and a file system with symbolic links. Links that stay were rejected in [renewal.md](../../decisions/renewal.md).
