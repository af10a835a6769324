# A second damage deleted the first `orders.damaged`

**Found by** a model's reading of the code. A test then lost a table from which nothing had been copied.

**Cause.** The folder was removed to make way for the next.

**Fix.** The first stays, and a later one goes to `latest/` inside it.

**Tests.** `TestASecondDamageKeepsTheFirstFolder`.

**Cost.** Disk for one more folder, until it is deleted.

**Limit.** A third replaces the second, since a failing disk must not fill itself with copies. `recent.damaged` and `requests.damaged` are still replaced: the peers have what they had.
