# Open files

**The problem.** The first full-size `hard-day` on separate machines ended with operators exiting, and saying that their disks were damaged.
Through ACME its first batch had 56,659 entries and came 21.6 s late. Natively, two batches had 128,428 and 105,612 of 250,000.

Nothing was damaged. The machines allow a process 20,000 files. The listener could take three quarters of those, and checks 12,000 more.
The release never met both limits at once, since it sent clients away. With a line they stay, and keep their connections. The log's next `open`
failed, the session began again, and the start called every error in reading an outcome list damage, which is the one error that ends the process.

No run on one machine had shown it: there the lab's sites run out of files first, so those runs are scaled down.

| Option | | |
|---|---|---|
| Ask for a higher limit | The shipped unit has one. But a default must be safe, and a stranger decides how many connections come | No |
| Shares that add up to less than all | Simple. It halves both, though both are seldom full, and one check may open several connections, so the sum is still no bound | No |
| Count the open files | We had this, from the size of `/proc/self/fd`, every 100 ms. It needs Linux 6.2, and a burst opens thousands between two looks | Removed |
| Look at the number of the next descriptor | The kernel gives the lowest that is free, so a descriptor of n proves that n are open. It needs no count and is never stale | Built |

A listener stops accepting at 90%, and its clients wait in the kernel's queue. A check gives back a descriptor above 95%, which counts as the
operator's own shortage and is tried again. So the last 5% are the disk's and the peers'. An error of the system's is no longer called damage.

Afterwards the native run had 247,846, 235,433 and 243,539 entries, and no operator exited through either door.

**The last 5% did not add up.** The admin listener stopped at 90% like any other, so health and metrics went dark just when files were short. And the 512 handshakes at each of the peers' and
the workers' ports were in no share: under a limit of 20,000, strangers could have had 1,024 of the last 1,000 files. Each port now has 1% (24 to 512), the admin listener 0.5%, and the disk and known peers 2.5%.
Checks stop where those begin, so the line is their sum and not a figure of its own. The admin listener takes its share whatever else is open.

**Asking costs little.** `Tight` is a `dup` and a `close`, on each call of a client: 0.6 µs with 12,000 files open (`BenchmarkTight`). At 20,000 calls a second that is about 1% of one core,
so it has no cache, which would bring back the stale answers of the count.

**What the second reader found.** A truncated DNS answer needs a connection. Its refusal for want of a file counted against the name, and could have
ended in a no (286dcab).
