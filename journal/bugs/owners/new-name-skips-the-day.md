# Adding a name took the old names down for a day

**Found by** an independent test of the owner's tools. `server.pem` went at once to a certificate that no browser had heard of.

**Cause.** An older certificate could stand in only with all the newest one's names.

**Fix.** The served certificate stays for the day, and the run says so. If the new name is never issued, `server.pem` still moves on before it expires.

**Test.** `TestRenewsWhatIsDue`, whose case for an added name had demanded the old behaviour, and `TestServerMovesOnWhateverTheSettings`.

**Cost.** From `server.pem`, the new name works a day later for clients that can check the standalone form.
