# On an installed site, the steps for a stolen key left the ACME client's newest key valid

**Found by** an independent test of the owner's tools. certbot had renewed, and the timer had not run since. Every step exited with 0.

**Cause.** `revoke --compromised DIRECTORY` read only the directory's own files.

**Fix.** It fails, and names the file, if the client has a live certificate with a key that the site has not taken in. The steps take it in first.

**Test.** `TestInstalledSite`. **Cost.** A second try from the copy also fails once the client has its new certificate, and says why.

**Not taken.** Revoking the client's file as well. A second try would then revoke the new key.
