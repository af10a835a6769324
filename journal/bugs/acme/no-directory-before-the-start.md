# The consortium's URL gave 503 at an operator with a new disk and no peers

**Found by** a model-run test of the routes.

**Cause.** All of ACME waited for slice 0.

**Fix.** After 3 s, that directory names another operator.

**Tests.** `TestAnOperatorThatCannotStartNamesAnother`.

**Cost.** It cannot know whether that one is up.
