# A visitor's `X_Real_IP` passed for the proxy's

**Found by** a model-run test of the proxy before a WSGI application. The application saw the visitor's value last in `HTTP_X_FORWARDED_FOR`.

**Cause.** Only the names with hyphens were replaced, and CGI gives several spellings one variable.

**Fix.** `X-Real-IP` and every `X-Forwarded-*` are dropped, with any punctuation. Dropping all names with an underscore, as nginx does, would break applications that use such a header of their own.

**Tests.** `TestAVisitorCannotSpeakForTheProxy`.

**Cost.** A pattern is matched against each header. A proxy before this one cannot pass on any `X-Forwarded-*`.
