# Go's TLS client cannot parse a certificate of draft 9 (open)

**Found by** a model-run test of the owner's tools. The handshake ends with `unsupported string type: 13`.

**Cause.** Draft 9 has a relative OID in the issuer's name, and Go 1.26's `crypto/x509` takes only strings there.

| Cure | Why it fails |
|---|---|
| Verify in a callback, and skip Go's own check | `TLSConfig` does. `crypto/tls` parses each certificate before any callback, and no `GODEBUG` setting loosens the name |
| Use uTLS, the fork behind `mtctls/dial` | It calls the same parser. On real processes it failed too |
| Put a string there | That is draft 5, which is the default. The certificate would not be of draft 9 |
| Change the bytes on their way in | They are encrypted, and the handshake's transcript covers them |

What is left is a TLS library of our own, or a change in Go.

**Test.** `TestKnownBugAGoClientCannotParseDraft9`. Package `verify` reads both drafts.

**Cost.** None.
