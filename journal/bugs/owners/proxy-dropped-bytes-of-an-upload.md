# The proxy dropped bytes of an upload

**Found by** a model-run test of the owner's manual. An application that answers before it has read the body got 8 of 20 chunked uploads with bytes missing, and curl exited with 0.

**Cause.** Over HTTP/1, `net/http` discards the unread body when the answer begins, while the proxy was reading it too.

**Fix.** The proxy enables full duplex.

**Tests.** `TestAnUploadOutlastsTheStartOfItsAnswer`.

**Cost.** A connection of HTTP/1 whose answer begins before its upload ends is closed after that call.
