# A cut run of the open batch was cached as whole

**Found by** a model-run test of mirrors and readers. Behind nginx, an audit then convicted an honest mirror.

**Cause.** The answer had no length, and nginx asks in HTTP/1.0, where an abort looks like the end.

**Fix.** It has a `Content-Length`, from the open batch's slots.

**Tests.** `TestABulkReadOfTheOpenBatchHasItsLength`.

**Cost.** None.
