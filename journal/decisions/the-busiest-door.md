# The busiest door of `acme-hour`

This follows [the entrance](acme-entrance.md) and [its measurement](../superseded/measuring-the-entrance.md), where that door lost 6,364 good requests and took 1,356 MiB.
All runs here are `lantern-lab node` on six cores of a busy machine, one run each. None is at full size, and a packet is cheap there.

| Run | Changed from the scenario | The door and its sites have |
|---|---|---|
| Period | Scale 0.25, 60% of owners at one door, 10 minutes: its real rate, and half its crowd | 2 cores, 15,000 files |
| Burst | Scale 0.15, all owners at one door, the same 10 minutes with half the steady load: half its burst | 1 core with `GOMAXPROCS` 2, 10,000 files |
| Hard burst | The same at scale 0.25 | the same |

## The limits

| | Must cost | Costs |
|---|---|---|
| A waiting certbot, with a file | A byte and its acknowledgement within each 45 s: 0.05 packets a second | There are not 37,000 files |
| The same, paced by the kernel | A lost instalment repeats its pause, so one each 10 s: 0.2 a second | 49 packets in 121 s: 0.4. And about 10 KiB of the kernel's, and one signature in each 121 s |
| A poll by lego | A connection: 10 packets | 10. Answered late it was 33 |
| A held poll | A socket and a deadline | 5.2 kB, where it was 26.3 (3,000 at once, heap and stacks, with the test's own client) |
| An order | 11 calls to its receipt, of 3 packets each, and a connection | Not counted apart. A door with a small crowd took 6,500 packets a second for 110 orders |

Half of a late answer's packets are fixed: the connection, and the nine segments that Linux will not pace. Answers of four minutes would take 0.3 a second. But each instalment
keeps 832 bytes, so 37,000 such answers need over 512 MiB. Not built.

## What was wrong

**Late answers ran out at 35,000.** The kernel's limit on closed connections, 65,536 on a machine of 16 GiB, was turned into bytes at 8 KiB each, and an answer was charged its size on top.
The door had 36,000 waiting when it began to refuse, and each one beyond the limit polls every second. This is from reading, since our machine's limit is higher. A test now holds the count at 46,000.

**New orders that waited for the CPU took the files of held polls,** and the overdraft was far less than a door can work off. In the hard burst:

| | 503s, good and bad | Good owners' failed attempts | Resident at 20 s |
|---|---|---|---|
| An overdraft of 40 rounds | 6,268 | over 1,650 | 523 MiB |
| 160 rounds | 1,420 | 12 | 530 MiB |
| And new orders queue only in room that polls leave | 2,370 | 57 | 452 MiB |

The door had caught up after 80 s. All who were still refused had an account whose last order had failed. Those may now use half of the overdraft, so that an ordinary burst refuses none of them.
That has a price in the hard one, where junk spends it. With the other changes of the day, the door had not caught up after 100 s, and there were 2,924 503s and 317 failed attempts by good owners. The ordinary burst still had none.
Spreading the overdrawn answers of certbot and dehydrated over two minutes might help, and was not tried.

**The line's forecast refused orders while the entrance was empty.** It is the length over the last ten seconds' pace, so a short stop made it minutes. In the period's run it
refused 1,004 orders from a line that was gone 20 s later. It is now at most twice the line's age.

**Polls of challenges waited in their handlers.** They are now parked like the others, so there is one way to hold a poll. A parked call used to end its connection, and now gives it back to the server.
That went wrong at first: net/http took such a connection for new and left it open at a stop, so certbot's finalize reached a door that was stopping, in 5 drills of 20. After the mend, in none of 40.
With a worker, 3,500 orders took the door 15 and 16 s of CPU both before and after.

**certbot and dehydrated** now get the longest answer whatever the crowd's size, timed to end in their turn after the close. **lego** is answered at once.

| Burst | Before | With parked polls, those answers and no keep-alive probes |
|---|---|---|
| 503s | 208 | 0 |
| Stacks; resident, after a minute | 50; 508 MiB | 26; 466 MiB |
| Packets a second, then | 5,490 | 3,330 |

| Period | Before | After, with the cheaper orders and the sockets by standing |
|---|---|---|
| Good requests refused; left processing | 332; 247 | 0; 203 |
| Resident at 410 s; at the peak | 687; 826 MiB | 610; 796 MiB |
| Published; the last certificate | 0.70 s; 89 s | 0.39 s; 80 s |
| Packets in all; the door's CPU | 7.19 million; 617 s | 7.22 million; 670 s |

The first run's door shared its cores with unit tests for a minute, just before it refused, so its 332 flatter the change. 225 of them were new accounts that five operators did not confirm in 10 s, which nothing here mends.

Packets and CPU did not fall over the period. At 10 minutes lego sleeps 23 s, so prompt answers doubled its polls, and in that build it was still answered late for the last two minutes. It is now answered at once
only if the period is 20 minutes or more, and then up to the last 20 s. By arithmetic that is 0.21 packets a second in place of 0.49. It has not been run.

## Wrong guesses

- **The collector's soft limit.** We thought that it ran without a pause near 880 MiB. With the aim at 200 MiB, so that the limit always bound, marking took 5.6% of the burst's profile, against 3.6%. The headroom's floor holds, and the pacer is unchanged.
- **Polls with no news should yield at the entrance.** A poll that waits there keeps a file and costs the same afterwards. 3,750 files would put off under two seconds of CPU, once. Not built.

## What is left

- Those left processing have 16 names on average. A client that takes its names one by one waits 20 s for the slow sixth passer at each, and misses the close. No change to the door cures that.
- The peak now comes after publication, when the process allocates over 200 MB within a second. The profile of those seconds shows the archive reading parcels.
- One collection marks for 0.4 s at a live heap of 250 MB, and began during the close in both runs. Collecting just before the close was not tried.

## The listener's deadlines, reread

The deadline on bodies that no handler reads holds, and ends no call that is being served. But silent connections may last two minutes and fit the budget, so together with silent sites
they could have the last files, and then nobody was accepted. The listener now closes one that has been silent for 5 s, in place of waiting.
