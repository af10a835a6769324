# An interrupted request stopped a working site's renewals

**Found by** an independent test of the owner's tools. `request --key trial.key` was interrupted and the key deleted. Every timer run then failed until the site expired.

**Cause.** The settings in `pending.json` outranked `renewal.toml`, and only an order's end removed them.

**Fix.** If they cannot make an order, the request is dropped and the same run goes on with `renewal.toml`. What is served and reloaded always goes by the recorded settings.

**Test.** `TestServerMovesOnWhateverTheSettings`.

**Cost.** The dropped request's challenge responses stay up.
