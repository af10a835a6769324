# `renew` and `request` destroyed another CA's certificate

**Found by** a model-run test of a site's directory. `renew` overwrote an ordinary `cert.pem`, and `request` one in `server.pem`. Both exited with 0, and curl then failed at the proxy. A `cert.pem` also went out of service if `ordinary.pem` had another.

**Cause.** One command saved one file, and only on a site's first request.

**Fix.** `spare`, which every write and removal calls, saves such a certificate in `keys/` and in `ordinary.pem` or a file beside it. So does the first certificate that is kept, since the proxy stops reading those names at that moment. The copy in `keys/` also records that this was done, or an `ordinary.pem` that its owner had deleted would come back from `previous.pem`.

**Tests.** `TestAnOrdinaryCertificateIsStillServed`.

**Cost.** Each file is read before it is replaced, and another CA's certificate and key stay in `keys/` until the owner deletes them.
