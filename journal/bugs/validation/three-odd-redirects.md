# Sites were refused for redirects that a browser follows

**Found by** a model-run test of validation.

**Cause.** A default port that was written out went into the `Host` header. Backslashes stayed. A folded `Location` was read as two headers.

**Fix.** Each is read as a browser reads it.

**Tests.** `TestRedirectsThatAreOddlyWritten`.

**Cost.** Each header line is copied once. It was not measured.
