# Sites that a browser reaches

The rule: within the stated limits, a response that a browser or curl reaches passes. The release broke it wherever Go's libraries are stricter than a browser.

| What failed | Why | Now |
|---|---|---|
| nginx with a Lantern certificate | `crypto/tls` always sends `signature_algorithms_cert`, and OpenSSL then finds no certificate to send | uTLS, whose plain hello lacks it |
| A negative serial | `crypto/x509` | `godebug x509negativeserial=1`, which applies to the whole program. Each command repeats it as `//go:debug`, since `go install ...@version` ignores the line in `go.mod` |
| One malformed header; `Transfer-Encoding: identity` | `http.ReadResponse` refuses what could smuggle a request through a proxy | A reader of our own, which looks at six headers. The connection is never used again, so there is nothing to smuggle. |
| Compression that was not asked for | | Decoded, once the whole body is in hand: a brotli window is 16 MiB, and must not be held while a site stalls |
| `s3.amazonaws.com`, underscores, Unicode, raw spaces in a `Location` | A redirect's host was held to the rules for certified names | It needs only a public top-level domain |
| A redirect to itself that sets a cookie | It looked like a loop | A cookie jar for the visit |
| Some dead addresses | One address of each family in an attempt, each with half the time | A race, in which a slow address is never cut off for another |

Still failing: a target whose certificate `crypto/x509` cannot parse for another reason, such as a name that is not ASCII, or has an RSA-PSS or ML-DSA key. curl reaches the first two. A TLS client that never reads the
certificate would pass them all, and is not worth owning. A body that begins with a byte order mark fails too, because RFC 8555 says that it must equal the key authorization.

The race keeps three connections open at most. With no bound, a name with sixteen addresses that accept and hang would take sixteen sockets for one slot.
