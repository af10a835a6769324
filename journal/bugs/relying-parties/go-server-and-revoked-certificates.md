# A Go server had nothing to present after a revocation, or kept presenting what was revoked

**Found by** an independent test of the owner's tools.

| How it showed | Cause |
|---|---|
| With all its certificates revoked, a server that redirects port 80 to HTTPS failed every handshake, and so every renewal | `renew` sets a revoked certificate aside before it orders the next |
| With a keyless certificate in `certs/`, it went on presenting a revoked one beside its successor | While a folder has any fault, all earlier certificates stayed in use |

**Fix.** The Selector has a last rank. A certificate that is set aside goes there, and so does an earlier one whose file has gone from a folder with a fault.

**Test.** `TestARevokedCertificateIsTheLastResort`.

**Cost.** With no other, a Go server presents a revoked certificate, as one that reads `server.pem` does. A server must be built again to get the fix.

**Not taken.** A throwaway self-signed certificate, which is a second mechanism, and which all clients refuse.
