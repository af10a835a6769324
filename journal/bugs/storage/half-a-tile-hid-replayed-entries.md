# Half a filled tile hid entries that were replayed

A gap is filled from its end, so `requests` can have only the last records of a tile. If `recent` is then lost, and the operator replays that batch, a look-up took the half tile for the whole.
Until the tile was full, a request's look-up failed. By the same code, an order's would say that there was no entry, and a start would take the index for damaged.

An operator replays a batch that it had leapt over only at the very edge of the horizon, and no run of real processes has shown it. It was found by a random walk of appends, leaps, fills, crashes and lost tables, against a plain list of the slices.

The growing tile is now read from its runs. `TestHalfAFilledTileHidesNoSliceThatIsReplayed` fails without that.
