# The proxy turned `%2F` into a slash

**Found by** a model-run test of the owner's manual. `/a%2Fb|c` reached the web server as `/a/b%7Cc`.

**Cause.** `net/url` encodes a path afresh if any byte of it needs escaping.

**Fix.** Those bytes are escaped first.

**Tests.** `TestAnOddByteLeavesAPathsEscapesAlone`.

**Cost.** A copy of the URL for each call.
