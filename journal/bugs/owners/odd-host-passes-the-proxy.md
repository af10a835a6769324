# An odd host or target reached the web server's private hosts

**Found by** a model-run test of the proxy before nginx. `Host: localhost:.example.com`, `Host: [example.com]` and the target `http:http://localhost/` got the pages of `localhost` or of the default host.

**Cause.** The proxy checked its own reading of the host, and passed on the raw text, which nginx reads another way. An opaque URL became the request line.

**Fix.** A host must be a DNS name with an optional numeric port. The web server gets the name that was checked, in lower case and with no final dot. An opaque target and `CONNECT` get 400.

**Tests.** `TestTheWebServerGetsOnlyTheHostThatWasChecked`.

**Cost.** The web server no longer sees the case or the final dot of a host, and cannot be reached by `CONNECT`.
