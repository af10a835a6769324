# The proxy labelled an untyped answer as HTML

**Found by** a model-run test with Chromium. An upload that was served with `nosniff` and no type ran as a script, only through the proxy.

**Cause.** `net/http` guesses a type from the body unless the header is present, if only as nil.

**Fix.** The writer sets it to nil as the status is written. Setting it before the call would not do: the reverse proxy clears the headers after a 103.

**Tests.** `TestAnAnswerWithNoTypeGetsNone`.

**Cost.** A page that relied on the guess needs a type from its web server.
