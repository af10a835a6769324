# A door said `pending` of a request that it had called included

The check of the promises met it six times in `hour`, at seed 3001. When the log could not be read, a repeated submission got the door's own state.
It now gets `tryLater`. `TestADoorThatIsFetchingTheLogCallsNothingPending` failed before.

Why the log could not be read for 13 s is not fixed. By reading, a short entry of a closed batch has no proof in a slice of the next batch until that has an entry.
