# Nine registrable names were refused as public suffixes

**Found by** an independent test of validation, with `akershus.no` and eight other county names.

**Cause.** Every parent of a rule counted as a suffix. **Fix.** Only the parent of a wildcard rule does. A wildcard is still refused on any parent, since it would cover a suffix.

**Test.** The table of names in `rules_test.go`. **Cost.** None. Nothing else was tried.
