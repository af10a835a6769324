# A visitor could give the web server an address of its choice

**Found by** [a second reading](../../reviews/validation-and-the-proxy-read.md) of `lantern proxy`.

**Cause.** The standard library's proxy replaces only the `X-Forwarded` headers, and passes on any `Upgrade`. Many web servers believe `X-Real-IP`, and a tunnel of h2c carries calls that the proxy never sees.

**Fix.** The proxy sets `X-Real-IP` itself, and upgrades only to WebSockets.

**Test.** `TestAVisitorCannotSpeakForTheProxy`.
