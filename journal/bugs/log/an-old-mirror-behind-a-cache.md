# `audit` convicted an earlier release behind a cache that ignores the query

**Found by** a model, as the limit of [an earlier fix](cache-that-drops-the-query.md). A test with the header taken off got `wrong`.

**Cause.** Releases before `3e43c57d` do not say which run of bundles they have sent.

**Fix.** If such an answer has whole bundles, but not those that were asked for, the reader asks for a run that every release refuses. If that gets 200 too, the query is being ignored, and it reads tiles, which it checks. A liar gains nothing that a 404 did not give it.

**Tests.** `TestACacheThatIgnoresTheQueryConvictsNobody`.

**Cost.** One more call before such a source is blamed.

**Tried first.** Asking so after any wrong answer. That excused a source of compression bombs, and `TestLyingSourcesCannotMakeEveryReaderLarge` failed.
