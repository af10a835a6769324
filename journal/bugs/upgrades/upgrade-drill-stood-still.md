# The upgrade drill once stood still

Open: why the test's own process stalled is not known.

**Found by** CI. Twelve of the thirteen clusters of `TestUpgrade` lost their peers and resolvers within seconds of each other, for two minutes, and the test then ran out of files.
The machine had lost a third of its CPU to its host. Clusters of another package closed their batches in 0.2 s meanwhile.

**What is known.** The test's process has every cluster's relays and resolvers, so if it stalls they all do. The files follow from that: operators go on dialling, and each connection that
waited takes two when the process wakes. Stopping it three times for 22 s gave the same violations, and took it from 4,400 open files to 15,400 of its 20,000.

**Tried.** All thirteen at once on four cores, with 32 threads and beside other tests, passed with at most 4,400 files. No loop without a pause was found in the relays, the sites, the load or the observer.
Nothing was changed, since fewer files would not have saved a run that stalls for longer than its bounds.

With 32 threads it passed twice on seven cores. On two it failed twice: the cores were full, resolvers timed out, batches were up to 48 s late, and it had 9,100 files.
That is starvation of all its processes, so it does not explain a stall of one. The drill now prints each violation with its examples.
