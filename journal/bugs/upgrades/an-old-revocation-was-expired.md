# A revocation from before the upgrade was `expired`

**Fixed where a peer has its status.** A rebuilt operator says `tryLater` for a batch that began under the earlier rules, and learns that from the opening before it. The first batch with slices has none.
That batch is now always in doubt, if it was copied and has a revocation list: `TestARevocationFromAnUpgradeInTheFirstBatchIsNotCalledExpired`. A consortium that began with this release pays for that too, in its first batch.

**True where none has.** `expired` means "too old to submit, or its outcome is no longer kept". `3e43c57d` dropped a grant's ID at the horizon, and no revocation list has one.
`dae14858` likewise left no mark when it leapt over a batch with no entries. Such a disk is the same as if the request had never been made.
To say `tryLater` there, all seven would say it for 14 days of any unknown request of those batches, and its owner would not make a new one. A client believes `expired` only from three.
`TestARebuiltOperatorCallsNoRevocationFromBeforeTheUpgradeExpired` pins both answers.
