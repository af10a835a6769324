# One dialer for the system's roots and Lantern

A Go program had to choose. `crypto/tls` cannot reach a Lantern site behind OpenSSL, and `mtctls/dial` refused every ordinary site, and had no HTTP/2.

**Trust.** A certificate goes to one judge, by its form. Trying Lantern and then the roots would have hidden the true reason, such as a revocation, behind "unknown authority".

**HTTP/2.** `net/http` of Go 1.26 picks it only on a `*tls.Conn`, and ours is uTLS's.

| Option | Verdict |
|---|---|
| `x/net/http2.Transport` beside an HTTP/1.1 transport | Built first. It is deprecated |
| Two `http.Transport`s, one of which takes our connection for unencrypted HTTP/2 | **Chosen.** The tests pass on Go 1.26 and 1.27 |
| Hand the first connection over to the HTTP/1.1 transport | Not built. It saves one handshake for each host without HTTP/2, once |

`BenchmarkDialer`, on three busy cores, whose runs differ by half: a call on a new connection took 2.2 to 3.6 ms, against 3.0 to 3.5 for `net/http`. On a kept one it took 0.13 to 0.24 ms, against 0.15 to 0.17.
The manual's lines for grpc-go were run once with version 1.85.0, outside the repository, which does not depend on it. The tests carry gRPC with Connect.

**`MaxAge`** counts from the close of the first batch that the view lacks, so it means the same at any period. Past it the hello names no batch, and a site with both kinds presents its ordinary certificate.
Its default is no limit, because the released manual promises that a standalone certificate verifies with no source in reach.
