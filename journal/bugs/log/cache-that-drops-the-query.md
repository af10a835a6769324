# An honest mirror behind a cache that ignores the query was called wrong

**Seen** behind nginx with a key of the path alone: `audit` wrote evidence, `watch` failed, and a second mirror dropped the source.

**Cause.** The bulk read is the one immutable answer that depends on its query, and it did not say which run it held.

| Option | Against it |
|---|---|
| Put the run in the path | Every released source would answer 404, so upgraded readers would read all of them by tiles |
| Forgive a run of true bundles that is the wrong run | The audit could no longer convict a source that swaps, repeats or cuts off bundles |
| **Name the run in `Content-Location`** | Chosen. An earlier release needed [another fix](an-old-mirror-behind-a-cache.md) |

**Fix.** A reader that is told of another run reads tiles, which it checks. A liar gains nothing that a 404 did not give it.
A redirect's error now names the place, and the manual lists what a cache must do.

**Tests.** `TestACacheThatIgnoresTheQueryConvictsNobody`, which failed with `wrong`, and `TestARedirectNamesItsPlace`.
