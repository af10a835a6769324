# Revoking when certificates come in seconds

**The problem.** The judge of revocations read one window and the outcome lists. With slices, a certificate exists up to an hour before any window has it, a revocation is
granted up to an hour before its list, and an upgraded log has its requests in two stores. A key stolen in that hour could not have been revoked, and would still have been taken at the door.

## What was chosen

- **One reading of both stores,** as of a window and the slices since. It starts from an entry's index, and not from the ID that the revocation names, since format 3 indexes IDs only for hours.
- **The named origin is only checked, and no longer needed.** The tally needed it to find later entries. Now the core finds them. That cures [a deadlock](../bugs/revocation/lost-records-block-a-revocation.md).
- **An index beyond this operator's log is "not yet",** if the open batch could have it. Refusing it was tried on paper: two operators may lag by a slice, so with one liar a client would believe
  that a certificate which it had just been given did not exist. The cost is that a certificate of another log with the same CA ID gets no refusal, only the reason at the client's timeout.
- **The marks of pending revocations went.** They told renewal information of a revocation that was held. One is now granted or nothing.

## Sweeping stays

| Option | Why, or why not |
|---|---|
| The core covers every repeat, and sweeping goes | A list of ranges can name 2^40 indexes, and endorsers that have lost records of format 2 would differ on what to add |
| Sweep after each window, as before | What a decision left over stayed valid for another hour |
| **Sweep within a minute of any revocation** | Chosen. It walks the repeated requests, which are few |

## A mass revocation read a tile for each entry

The door and each endorser looked up every entry of a list, to find its request's others. `BenchmarkOld`, at f9706ca0 on four cores, with the files in memory:

| For one entry | Time | 840,000 of them |
|---|---|---|
| Read its record | 27 µs | 23 s, and far more from a cold disk |
| Ask a set of the repeated entries, kept in memory | 18 ns | 15 ms |

Now only entries in that set are looked up. For format 2 the set is read once from the front of each outcome list.
With seven operators sharing four cores, a decision on 840,000 scattered entries of eight million was acknowledged in 4.5 s, and was in that batch's window. That is one run, on a made-up history
whose entries have no records, so it shows the whole path and not this gain.

## Finding an old request

Every operator answers for an included request for at least a week. A key in the store takes about 49 bytes of memory, which is 4 GB for 84 million.

| Option | Cost |
|---|---|
| Keep each ID's key | That memory |
| A small table for each 65,536 entries, written with the slice | About 400 reads for a miss at 5.4 million a batch, by calculation |
| **One salted hash table for each batch, made from its tiles after the close** | 8 bytes of disk an entry, 0.34 s of one core for 250,000, and 13 µs a batch for a miss |

A granted revocation has no record in a tile, so its status still ends after some hours. The signed list shows it for as long as it matters.

The first version kept requests for a window's length, which is over a week only by default. The checker caught that in `mirrors` and `window-roll`, whose windows last seconds.
