# Apache with mod_md exited when it took up its first certificate

**Found by** an independent test with Debian 12's Apache 2.4.72. The whole server went down at the graceful restart, and did not start again.

**Cause.** OpenSSL 3.0 takes a proof for a weak signature. mod_md hands its certificate straight to mod_ssl, which treats a refusal as fatal. The manual did not name Apache.

**Fix.** Two recipes: `apache.conf` for `lantern request`, and `apache-md.conf`. Nothing that the CA sends can help, since the signature algorithm is the draft's. An owner who reads no manual still meets the fault.

| To keep mod_md's newest certificate from being served | |
|---|---|
| Only security level 0 | Apache stays up, but serves each renewal before browsers know its batch |
| `MDCertificateFile` with `MDRenewMode always` | Not tried. The file does not exist at the first order, and mod_md's manual times renewals by it, so it would order again during the day for which `server.pem` lags |
| `MDMatchNames servernames`, with the site's name as the HTTPS host's alias | Chosen. mod_ssl never loads mod_md's files, so the first half of the recipe cannot bring the server down either |

Traefik and nginx's ACME module, the other servers with a client built in, now have their answers in the manual. No test runs those two.

**Tests.** `TestApacheOrdersAndServesTheWorkingCertificate`, `TestRecipes/apache`. `TestKnownBugApacheExitsWithoutItsRecipe` shows the exit.

**Cost.** CI installs `apache2-bin`.
