# Lifting the ceilings

Estimates had named five things that stop an operator before 6,400 a second. [A run at full size](where-the-time-goes.md) showed that it gave way below 2,300, for a sixth. The benchmarks here shared two cores of a machine with a load average near 70, so trust their bytes more than their times.

## The endorser and the orders' lock

An endorser took the lock twice for each order. It now takes it once for the facts of 64, and once to grant 64. So `examine` puts its grants off, until the task ends or comes to one of their orders again.
At first it had no such stop. Seed 67100125 then failed: the simulator's stand-in for the orders relies on a task's facts showing its own grants. The real machine checks again, but now each order's calls keep their old sequence.

- A grant also tested each RSA key again. That is free while the memory of tests has the key, but that memory loses keys as the delay grows. Those tests, one after another, took up to 9 s in 20 of an operator's seven tasks. A key that the same task has passed is no longer tested again.
- The caches of orders and of accounts each had one lock, for which the holder of the orders' lock sometimes waited. Each now has 64.
- An earlier try examined 64 items at once, in goroutines, and [gained nothing](reissue-figures.md#acme-hourtoml-at-8ae4f6ed). It took the lock just as often.

The orders' step is still one goroutine. It took 6% of a core's CPU at 1,550 a second, which is 85 µs a certificate, and so would be full near 11,000.

## Accounts in Pebble

| `BenchmarkNewAccount`: 25 in a commit, beside a million, and six peers copy each | bbolt, twice | Pebble, once |
|---|---|---|
| Written to the disk for each | 83 and 77 kB | 5.9 kB |
| Time | 276 and 552 µs | 131 µs |
| Disk for each, at rest | 507 bytes | 357, with twins |
| Resident memory for each | about 1 kB | none; the store has 24 MiB |

Part of bbolt's figure is its list of free pages, which the benchmark's bulk load had made long. A prototype's benchmark had 12 kB against 2.8.

- **Pebble shows a batch before it is synced.** The cache holds what each commit replaces until then, and the feed ends at the last synced change.
- **No scrub gated the start, at first.** bbolt could hide an account without an error, so a copy did not count until all had been read. Pebble's checksums cannot. The scrub still runs once a period, to mend a file while its twin is good. [A review](../reviews/review-of-one-name-and-bulk-grants.md) undid this, since damage then went unseen for a period after each start.
- **What is lost:** bbolt's file was mapped, so a running operator saw at once that it had been cut short. Now it answers from memory, `lantern doctor` names the damage, and the next start sets the store aside.
- **The conversion** copies the old file through its feeds, with their numbers, so peers keep their cursors. The file goes last, and a store beside it is made again. A million accounts took 27 s of CPU, in which the operator says yes to nothing, and need 360 MB of room.
- The first try built the store under another name, and renamed it. The lab's power cut cannot follow a folder that is renamed, and the second way needs no rename.

## The collector

Its headroom was at most 512 MiB without workers. At an estimated 1.5 GB a second, that is three collections a second. Now fast allocation may have its 1.5 s, up to 160 MiB for each core and a third of the machine's or the control group's memory.
The aim itself stays, so nothing changes below 340 MB a second, and a flood on a large machine gains little. **The gain was not measured:** the runs had workers, and the core that was looked at allocated at most 311 MB a second.

## A door's allowances

A door could register about 440 accounts a second, and registered about 300 at 3,100. It may now have 1,700. Two liars then reach the 24 GB at which the store counts as large in a quarter of the time. From there on the old amounts hold, so what they can add in all is the same but for twins.

The allowance for orders, about 2,000 a second at one door, stayed [at first](#the-ceilings-that-were-left). Under one name, 6,400 a second with two operators out gives a door 1,600, with the bad ones.

## A slice's 7 MiB stayed at first

It holds about 7,800 of this mix, and the largest slice at 3,100 had 4,134. A change must fit a message of 8 MiB, and the bounds on what liars can make others hold are multiples of that. So it should be split in pages rather than raised, once a run comes near it.

## The question for more machines

**Does the endorser's change by itself stop the fall at 2,300 a second, and what does d1b47349 issue at 3,100?** The fall needs full machines and a consortium at full size, so it takes the same 192 cores as the first table, for about 18 minutes.

## The answer

**No gain in the rate was shown for the endorser's change by itself.** Both ran once at 2,300 a second, one after the other on the same machines.

| | d1b47349 | The same without that commit |
|---|---|---|
| Issued a second | 1,090 | 1,132 |
| Finalize, in seconds: median; p99 | 3.3; 8.3 | 3.5; 7.3 |
| Endorsers' waits in 280 s of profiles: for the orders' lock; for keys that were tested again | 38 s; under 3 | 48 s; 13 |

Both had the shards and the door's new forecast, which probably keeps machines from filling. So the waits that the change is for had already gone: at 7b0da848 they were 425 s. What set the rate was three machines whose hosts took 4.3 to 5.3 of their 8 cores.
The change stays for a machine that is full for other reasons, where it takes the lock a 64th as often. That was not measured, nor were the shards by themselves.

With those three replaced, a later commit issued [2,064 a second](where-the-time-goes.md#again-for-c8a1e0e5), and wrote 26 kB for each where 7b0da848 wrote 43. Other changes share that gain. The four runs took 68 core-hours.

## The ceilings that were left

At 6,400 a second with two operators out, a door has 1,600 orders a second, good and bad, and needs room to catch up.

| Ceiling | Was | Is | What a liar gains |
|---|---|---|---|
| A slice | 7 MiB: 7,800 of the mix | 15 MiB, under rules 1. Only the stream for parcels and pages takes messages of 16 MiB | Nothing on the disk, since the doors' shares bound that. In memory: 32 MiB in each of two inboxes, up from 16, and four pages of 16 MiB while an operator catches up, up from 8 |
| A door's credit for orders | About 2,000 a second | About 4,000 | Twice the stored results of challenges: 16 GB a period and 49 GB saved up, at the default `capacity`, until those orders end. A smaller `capacity` bounds it as before |
| The endorser's waits for workers | All proofs, and then 64 keys at a time: about ten round trips for a full task | Each parcel has its keys tested as soon as its proofs hold, beside the others | Nothing to store. A task has as many tests as before, and all may be under way at once |
| The cache of accounts, in a core with workers | 16,000 to 32,000, or ten seconds' worth | Eight times that | Up to 120 MB of memory with usual keys |

- **Splitting a change into pages** was the plan for slices. It needs a second kind of answer, and a hash for each part. Doubling one stream's limit needs neither, and leaves 2.4 times the room.
- **The orders' one goroutine does not bind.** At 2,400 a second its steps took 13% of a core, or 53 µs a certificate, so it would be full near 18,000. The core's loop took 9%.
- **Open files stay.** The shipped units allow 262,144, and each worker has that for itself. Our machines allow a process 20,000, and refused to raise it, so the runs use more workers than an operator would need.
- The endorser's change was not measured by itself. With the larger cache, stores fell from 22% of a core's CPU to 15%.
