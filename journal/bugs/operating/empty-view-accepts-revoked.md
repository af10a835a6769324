# `lantern verify` dropped an empty `--view` or `--state`

**Found by** an independent test of the relying party's tools. With an unset shell variable, a revoked standalone certificate was "Valid", with status 0.

**Cause.** Only the owner's commands refused empty values. **Fix.** `verify`, `heads` and `audit` do too.

**Test.** `TestReadersRefuseAnEmptyValue`. **Cost.** A script that passed an empty value on purpose must leave the flag out. Nothing else was tried.
