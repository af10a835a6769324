# The proxy kept serving what `revoke --compromised DIR` had revoked

**Found by** a model's reading of the owner's tools.

**Cause.** Only a renewal marked a site's revoked certificates, and the proxy goes by those marks.

**Fix.** The command sets them aside once the signed list has them. It skips a directory that another run holds, or that is not trusted. `revoke FILE` knows no directory, so the manual still says to run `renew` after it.

**Test.** `TestAKeyThatAnotherHasJustListedIsAwaited`.

**Cost.** The command now writes in the directory.
