# Both doors and the upgrade in the simulator, and one liar for it and for real processes

**The problem.** The simulator made passes up, and began with every operator at slice 0. It and the lab each had a liar of their own.

**Doors.** Every native request and revocation now goes through the real `protocol/native`, and a third of owners through the real `protocol/order`. Their packets suffer the core's troubles.
Made-up orders stay, since only those can have a flaw, an eight-hour-old check or a second key. Every run begins with `protocol/pledge`. Half have a log of format 2, with up to five held requests and a pause of up to eight periods.
The stamp of a held request is worked out from the auditor's ledger, and not by `operator/upgrade`. The orders' own syncs take no time, and their one account never changes.

It found [a late question](../bugs/protocol/door-asks-late-after-an-outage.md) and [a held request packed as new](../bugs/protocol/held-request-packed-as-new.md).
It also found that an ACME challenge which a storm interrupts can take 22 s after the storm's end, when exactly a quorum is left (2 seeds of 800). The cause was not found.
For such an order the auditor counts its 15 s from the finalize.

**The auditor's two excuses.**

- "The door can no longer answer" was [a bug](../bugs/protocol/leapt-request-gets-no-answer.md).
- "A rejection that rests on a liar's no" has no cure. Two liars and one honest operator say no to one door, and the liars say yes to another, which then has five. The first door cannot tell that from three honest noes.
  To rule it out it would need five noes, and a site that fails at three operators would wait out its lifetime for an answer. So a rejection is one door's word.
  The auditor used to skip such rejections. It now checks each early one: more than f noes, and no honest one false.

**The liar.** Package `liar` has each trick once, as a bit in a set, over a `World` that says what the liar knows. The simulator's knows the true log and every liar's keys, and draws the bits from its seed.
A real process's knows only what its own core says, and takes the bits from a scenario's lies. The simulator so gained six tricks that only scenarios had.

**Memory.** A door's budget is 32 MiB of encoded parcels, and a hundred short names take five times that once decoded. Past 4 MiB for a door, a parcel is now kept only as its bytes, and decoded again when it is needed.

| `TestTwoLiarsTakeBoundedMemory`, live heap | Decoded, MiB | Folded, MiB |
|---|---|---|
| Short names | 335 | 137 |
| Ranges of entries | 220 | 122 |

With real processes on four cores, `scenarios/fill-memory.toml` has two liars send such parcels, bodies and questions for a minute. The highest peak of any operator was 637 MiB, where `slow-disk` with no liar has 377. All 600 owners got their certificates.
It was one run, and the liars sealed none of their parcels, which could take another 64 MiB.
