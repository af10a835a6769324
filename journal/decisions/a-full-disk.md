# A restart and a rebuild with a full disk

## The question for more machines

**With 84 million live entries, their requests and 4 million accounts, how long does a restart take, how long the rebuild of an empty disk under load, and how long a mirror's copy?**
Seven operators need a disk each, and our one machine has 15 GB to spare for all. Its load average is over 100, so it cannot time anything either.

The least that answers it is a machine of four cores for each operator, and one for the owners. Each has 32 GB of disk. That holds 84 million requests only with the smallest keys, and about 18 million of the reissue's mix.
So there are three runs, side by side: the mix before and after the change below, and the full count after it. That is about 55 core-hours.
