# Seven cores on real files

**Problem.** The simulator has fake keys and stores in memory. Before the operator is switched over, the new core must be shown to issue with real ones, and its cost known.

`slicehost` has only goroutines, the clock and the stores. The order of what is done is in `slicedriver`, which the simulator runs too. The tests put seven hosts on a fake clock,
with links in memory, so a story of ten batches takes a second or two.

## What real stores found

A closing slice's window names its revocation list and does not carry it. The driver gave the log only the window, so no operator ever served a window that revoked anything.
The simulator's log had no such rule. The list is now an argument of the close.

## A lost store

| Lost | What happens |
|---|---|
| The log, or its open batch | Before the core's first step, the host makes the open batch again from the stored changes. The follower copies the rest |
| The index, with the core's own log intact | The host refuses to start, since it would endorse by an index with a hole. Removing the whole directory cures that |
| Everything | The core catches up, or leaps |

## Numbers

`go test ./internal/operator/slicehost -run '^$' -bench Seven -benchtime 1x`. All seven cores, and the callers, share three processors and one disk, on a machine with a load of 40 to 80.
There is no network delay, no validation and no check of owners' signatures. So this is the cost of ordering, storing and signing, and no forecast of the product's rate.

One request at each door waits 0.99 s (p99 1.11), which is the tick.

The first profile had 35% of the time in `Seal.Verify`: each of six peers forwards a seal with eight signatures, and the proposal has it again.
The host now checks each signature once. Three runs of each, in turn:

| In flight | | Certificates a second | CPU for one, over all seven | Median wait |
|---|---|---|---|---|
| 3,500 | Before | 3,211; 3,262; 2,835 | 404; 361; 459 µs | 1.0 to 1.1 s |
| 3,500 | With the memo | 3,386; 3,336; 3,240 | 277; 270; 304 µs | 1.0 s |
| 35,000 | Before | 8,128; 9,625; 6,787 | 289; 257; 296 µs | 3.6 to 4.6 s |
| 35,000 | With the memo | 9,183; 9,233; 11,994 | 218; 217; 178 µs | 2.9 to 3.7 s |

The memo saves about a quarter of the CPU. The rates overlap, so no gain in those is shown. With 3,500 in flight the tick is the limit. With 35,000 the process got about two
of its three processors, and whether it waited for the disk or for other programs was not found.
