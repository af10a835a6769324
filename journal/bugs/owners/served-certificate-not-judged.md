# A slip in renewal.toml left a revoked certificate in service, with no alert

**Found by** an independent test of the owner's tools. `server.pem` stayed revoked beside a good certificate, and the exit status was 2.

**Cause.** Nothing was published without settings, and urgency went by the newest certificate.

**Fix.** Publishing needs no settings. Urgency goes by `server.pem`, and while a reload fails by the certificate from before it.

**Test.** `TestServerMovesOnWhateverTheSettings`, `TestUrgencyGoesByWhatIsServed`.

**Cost.** None.
