# `revoke draft --key-file` left compromised keys unrevoked

**Found by** an independent test of the runbooks. Of two self-signed certificates in one file the second was dropped, and a key with a compressed point matched nothing. `revoke submit` exited with 0.

**Cause.** Any CA certificate that followed another certificate was taken for part of a chain, and a key was hashed in whatever form it came.

**Fix.** A CA's key is left out only if it signed the certificate before it. A compressed point, or a curve that is not named, is refused with the command that converts it.

**Tests.** `TestEveryKeyOfAFileIsUsedOrRefused`.

**Cost.** A chain that is out of order has its CAs' keys listed too.
