# A newcomer's outcome lists waited behind lanes that it did not need

**Found by** the scenario `replace-operator`, which failed 1 run in 9 with three at once on four cores: the newcomer signed its first batch late.

**Cause.** An operator that is behind asked for the lanes of its next batch first, and for the outcome lists two seconds later. A peer answers in order, and each record comes three to five times.
With an eighth of a core the newcomer took in 1,000 messages a second, so each of the lists' two round trips took seconds, and by then there was a newer window to aim for.
Meanwhile it dropped the records of the open batch, and had to fetch those too.

**Fix.** An operator that cannot compute the window ahead, since it is two batches behind or is recovering with none of those lanes, asks for the lists at once and for no lane until it has skipped.

| From the newcomer's start to its recovery, three runs at once | Before | After |
|---|---|---|
| With little else on those cores | 3.7 to 6.1 s | 2.8 to 5.1 s |
| Beside builds and other tests | 10.2 to 13.2 s | 5.7 to 9.1 s |

The other load was not the same before and after, so the second row is only a lead. Six runs of six passed. With four at once the closes themselves are seconds late, and all runs fail as before.

**Test.** `TestOutcomeListsComeBeforeLanesInASkip`.

**Cost.** An operator that is rebuilt during batch 1 copies batch 0 and does not compute it. Records and parcels still come several times, and each copy's signature is checked.
