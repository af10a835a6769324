# A `cert.pem` that could not be replaced never made `renew` exit with 3

**Found by** a reading of the owner's tools.

**How it showed.** In a test, an obstacle kept `cert.pem` or `standalone.pem` from changing, while `server.pem` moved on. Runs failed, but none was urgent
when the old certificate was revoked or on its last day. The manual tells some owners to serve `standalone.pem`, and the first release had only `cert.pem`.

**Cause.** Where there was a `server.pem`, the alarm read neither file.

**Fix.** A run that fails, finds the directory in use or cannot start judges both files too. One that succeeds has just written them.
It passes over an ACME client's own `cert.pem`, and a file with no Lantern certificate.

**What failed.** An independent test of the fix got a false 3 for a client's own `cert.pem` while the directory was in use, since such a run had not read the settings. The alarm now reads them.

**Tests.** `TestAFileThatIsLeftBehindBecomesUrgent`, `TestAClientsOwnFileRaisesNoAlarm`.

**Cost.** An owner who serves only `server.pem` gets 3 in place of 2 for such a file. While the directory is in use, a revoked `cert.pem` gives 3 even if `server.pem` is good.
