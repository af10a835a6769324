# Thirteen kinds of response that Chromium fetches were rejected

**Found by** an independent test of validation, which compared the two on odd cookies, chunks, lengths, headers and redirects.

**Cause.** Go's libraries are stricter than a browser, and the limit on headers counted the body too.

**Fix.** A cookie goes back in its own bytes, unless it has a control character. Chunks may end in a bare LF. A length that is no number, and bytes after a gzip member, are ignored. Headers and body have 32 KiB each.
A `Location`'s slashes and raw characters are read as browsers read them.

**Tests.** `TestHTTP01Framing`, `TestOddCookiesComeBackAsTheyWereSet`, `TestOddLocations`, `TestANewlineAfterGzip`. **Cost.** A reader of chunks of our own, 50 lines.

**Failed at first.** Escaping those characters in the query too, which an independent test of the fix showed to break signed URLs.
