# Four old copies of a wildcard hid all the renewed ones

**Found by** a model-run test of the proxy. Six sites with a valid `ordinary.pem` gave curl a Lantern certificate.

**Cause.** A handshake reads only four of the folders that have a wildcard, and those that had not changed came first.

**Fix.** A site's own folders are always read for its wildcard too. The others are in order of expiry, latest first.

**Tests.** `TestStaleCopiesOfAWildcardHideNoOther`.

**Cost.** A handshake may read the site's own folders beside the four.
