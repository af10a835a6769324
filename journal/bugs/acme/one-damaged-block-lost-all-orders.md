# One damaged block lost all of a door's unfinalized orders

**Cause.** Pebble cannot compact past a damaged block, so the store set its whole folder aside and went on with an empty one.

**Fix.** It first copies what can still be read to `orders.salvaged`, which then takes the folder's place. A start finishes that swap if a crash came in between.

An older version of an order must never come back, since it could lack the key that was reserved. So each table is read from both ends only to learn its keys.
Each value is then read through the whole map, which fails if a damaged block may have had a later one. The marks of unsent orders are made again from the orders.

| Other options, weighed on paper | Against it |
|---|---|
| Drop the damaged table | Older tables then show older versions |
| Scan the whole map, and step over the damage | A scan does not say where the damage ends, and one bad block also fails seeks to keys before it |

**Test.** `TestADamagedBlockLosesOnlyItsOrdersAndUndoesNone` stores three versions of 1,000 orders, and flips a bit in each eighth of their table. At most 25 are lost.
`TestSalvageGivesNoEarlierValueAndGoesPastTheDamage` damages a table that lies over an older one.

**What is left,** where a table has [no whole twin](../storage/a-lost-table-lost-its-orders.md).

- Damage to Pebble's log or manifest lost them all, [until each got a twin](../storage/one-small-file-lost-all-orders.md). Damage to a table's index or filter can lose all in that table's range.
- With two damaged blocks in one table, an order between them is lost unless another table names it.
- No order is stored during the copy, which costs a look-up for each key and needs as much disk again. It took 0.8 s and 17 MB for 200,000 orders. `TestKnownBugNoOrderIsStoredDuringASalvage` shows the wait. Writing beside the copy was weighed and left out: an order's changes are appended to a value that may not have been copied yet.
- A second damage replaces `orders.damaged`. That loses nothing which can be read, since all of that was copied.

**Tried for the wait.** When the copy failed, the store opened the damaged map again with no compactions, and wrote to that. The known-bug test then passed, but only because its disk fails the copy alone. A commit still waits for a copy that is running, each later one begins the copy again, and a full disk refuses both writes. It was not kept.

**Tried next: [a copy in the background](../../experiments/salvage-in-the-background.patch).** Orders go whole to a third map, reads fall back on the frozen one, and the third is replayed onto the copy. That cured the known-bug test, and what was stored meanwhile outlasted a restart. Three of its own tests failed:

- If the third map is lost, an order's older version comes back, with an earlier key. Today's salvage never does that. It would need a mark in the damaged folder, which is frozen.
- An account's list of orders had 1 of 1,000 during the copy. Scans would have to merge two maps.
- A restart during the copy still waits for all of it.

Two older tests failed too, since they want the damage gone when a commit returns. It was not kept: it risks a second key for an order, to save a pause of about a second after two files are damaged.
