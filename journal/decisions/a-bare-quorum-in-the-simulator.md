# A bare quorum in the simulator

**Problem.** Tests on real processes found three ways in which five honest operators waited for each other for ever. The simulator had met none in thousands of seeds.
With amendments it healed every honest operator, it changed `lifetime` by at most three, and it never lost the index of requests alone.

| Option | Result |
|---|---|
| Add the faults to every run | Not taken. Each seed would get another workload, and the faults would seldom meet in one run |
| A flag, `--bare`, that aims them at one operator of the final quorum | Taken |

A bare run heals exactly a quorum, also with `--amend`, whose amendments then set `lifetime` between 3 and 16. One of the healed loses its index, at times just after it alone has decided
a snapshot's slice, or is cut off for more than a lifetime. In half the runs the other honest operators stay up, deaf or mute for good.

With the old horizon put back, seed 5 failed. With the old rule for snapshots, seed 3 did. With neither, 2,500 seeds passed, at about 13 a second on four cores.
On an earlier build, one seed of 300 took a revocation past the bound of 15 s. Its door waited 5 s to ask a restarted operator again, and 5 s more for a deaf one that it took for reachable. A deaf peer no longer counts so.

The simulator has no HTTP, so it cannot find [the cycle through the public log](../bugs/protocol/fifth-and-four-wait-for-each-other.md). It has no rations either, so only a unit test has a liar fill a batch.
