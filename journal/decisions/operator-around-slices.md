# The operator around the core of slices

The core had run only in tests, where one goroutine submitted and a desk passed everything. Four things had to be decided to put doors, validators and disks around it.
The options were weighed by reading, and only the chosen ones were built, so there are no numbers for the others.

## An index that is lost or old

The core endorses by the origins, so it must not run with origins older than its snapshot. It used to refuse to start.

| Option | Cost |
|---|---|
| Refuse, and have a person empty `wal/` too | The operator becomes forgetful, for the loss of data that holds no promise |
| Restore the core without its snapshot | It keeps votes only for the slice that it is at, so it forgets them all the same |
| A second protocol, to fetch slices behind the core | A second catch-up to get right |
| **A stand-in core**, with no keys and no write-ahead log, that catches up as a newcomer does. The real one is then restored | About 20 lines. The operator takes no part meanwhile, and its pulses tell a recovering peer nothing, as those of an empty disk do |

Damage is made the same case, by moving both folders aside. An old `log/` is made again from the origins, at the start and whenever a repeated slice meets `ErrBehind`.

The mending first came before the core's loop. That can deadlock: it waits for a window from peers, which serve none until they have recovered, for which they may need this operator's pulses.
Now the loop runs, and its tasks wait.

## What the log says of a request

The door's rule for handing out a certificate asked whether peers had announced *the head that it would use*. That is right once. But each new slice replaces that head, so a status
by the same rule would lose its certificate for a moment at every slice. The rule now takes any head that has the entry, and the door and the status share it.

"Unknown" still needs a barrier, since an operator that is cut off would otherwise deny an acknowledged request. It costs one or two rounds of pulses, once for a call.

## Who waits for whom

The doors call `Issue` under their own locks, and their callbacks take those locks. If the core's loop called them, a crowd at a door would hold up a vote. So the loop only publishes a view and queues its answers,
and one other goroutine passes them on. Tasks that clients cause share all cores but one, and signing takes none of those.

## One desk for each task

With one desk for the operator, every `Sync` would wait for all three stores, and a full `acme/` would hold up native requests too. A desk made for the task knows which stores it has used. It also checks a parcel's proofs
in one call, which a worker can take.
