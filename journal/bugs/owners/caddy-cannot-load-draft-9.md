# After an amendment to draft 9, Caddy could not start

**Found by** a model-run test with Caddy 2.6. Every reload failed, and at its next start Caddy exited, with its other sites.

**Cause.** `crypto/x509` refuses draft 9's issuer, and a failed reload left the new file in place.

**Fix.** If a reload fails across a change of draft, `server.pem` goes back to the certificate that the server has loaded. Each later run tries again and exits with 2, or 3 on the last day. `lantern amend` warns of an amendment to draft 9.

**Tests.** `TestAServerThatCannotReadANewDraftCanStillStart`.

**Left.** That buys about a week, and only with a reload command. Nothing here can make that Caddy read draft 9.

**Cost.** A reload that fails for any other reason, across a change of draft, also keeps the older certificate until a reload succeeds.

**No cure for Go 1.26's client.** `crypto/tls` parses the certificate before any callback. A wrapped connection cannot change it, since the handshake's transcript covers it, and the draft fixes the issuer's form.
