# A running Go server went on presenting a certificate that `renew` had set aside

**Found by** the test of [another fix](go-server-stays-for-a-planned-revocation.md). With the newest certificate revoked, the server presented it beside a good older one, until some other file changed.

**Cause.** Setting a certificate aside only renames its files. The watcher compared each file's identity, size and time, and not its name. Earlier tests began to watch after the revocation.

**Fix.** It compares the name too. **Test.** `TestARevocationIsRemembered`, "by a Go server that is running". **Cost.** None.
