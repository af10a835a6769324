# A private key was copied into a file that anyone could read

**Found by** an independent test of the owner's tools. Another CA's `cert.pem` with its key in it became `previous.pem`, with mode 644.

**Cause.** The whole file was copied as a public one.

**Fix.** Only the certificates are copied, and `renew` takes the key out of a `previous.pem` that has one. A public `server.pem` with no key is no model for a key's permissions.

**Test.** `TestNoKeyIsDestroyedOrExposed`.

**Cost.** None.
