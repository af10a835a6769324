# A leftover next.key destroyed the owner's key

**Found by** an independent test of the owner's tools. After a rejected `--new-key`, the owner put a key in `key.pem`. The next request certified the forgotten `next.key`, and renamed it over theirs.

**Cause.** `next.key` was used whenever it existed.

**Fix.** It is used only for the request that it was made for, and goes with that request. Whatever replaces a key saves it first: see [the design](../../decisions/site-directory-rules.md).

**Test.** `TestNoKeyIsDestroyedOrExposed`.

**Cost.** Each failed change of key leaves one key in `keys/`.
