# Owners with one URL

**The problem.** With two operators out, a run reported one loss in 1,116,000. But the lab had moved 209,030 owners to another door, which no real client does.
Nine stock clients were then measured against a mock CA: only a refused connection moves them cheaply, one 503 ends six of them, and a running Caddy keeps its directory.
The target is now that 99.99% of good orders succeed in the first run of an unmodified client, with one URL. The lab could not measure that.

**The choice.** `load.one_name` gives owners only the consortium's URL. [The manual](../../scenarios/README.md#owners-with-one-url) has the clients' habits and the rules of the count.
The lab learns an order's door from the address that answered `newOrder`, and not from any URL. So the count will stay right if a directory's URLs, or an order's, move under the shared name.

| Option | Why not |
|---|---|
| A real DNS server | On one machine the doors differ by port, and every owner would need a cache of its own. The model has the checks, the rotation and the TTL. A drill should try the real server |
| Let `power-cut` refuse connections, as loopback does | A refusal is the one failure that clients handle well. A machine that has vanished costs certbot 45 s and dehydrated 135 s |
| Excuse all that fails at a struck door for 15 s | A client that began later meets the same failure after 45 s, and a long order may have begun minutes before. So a run is judged by when it began, and a count caps the sum |
| Cap that count at 15 s of a seventh of the load | Doors are uneven: in one run they took between 397 and 810 good orders in their 15 s |
| Excuse three doors that are cut at once | That is the loss of a quorum, which must cost only time |
| Leave the excused out of the wait | They did wait for ever. It makes the bound on the p99 a bound on all losses too, at 1% |
| Count Caddy's second order, a minute later, as a success | It counts in `issued` and in the wait, but it is not a first try |
| A new fault for a lost resolver | `broken-resolver` has one that fails, and a brownout one that is silent |

An upgrade is played as a restart of each operator in turn, with the same program. The model leaves out IPv6, HTTP/2, the distance to clients, and the time that curl loses at each address that refuses.

## What dae14858 does

`scenarios/one-name.toml`, with `scenarios/spread.sh` on one quiet machine of 32 cores, and `drain = "100s"` to save time. That cut off at most five long orders in a run. Seeds 2 and 3 ran side by side.

| | Seed 2, `--scale 0.5` | Seed 3, `--scale 0.5` | Seed 1, full size: **void** |
|---|---|---|---|
| Good owners | 122,000 | 122,000 | 244,000 |
| `first_try` | **99.551%** | **99.564%** | 81.6% |
| Missed; the target allows 12 at half size | 544 | 529 | 44,112 |
| `lost_with_door` | 837 | 689 | 4,754 |
| The wait: median; p99 | 4.99 s; never | 4.89; 90 s | 72 s; never |
| The lab's longest delay | 1.0 s | 1.2 s | 2.2 s |

| Missed, by cause | Seed 2 | Seed 3 |
|---|---|---|
| No answer at `newOrder` or `newAccount`, from a door that had been dead for over 15 s | 423 | 439 |
| At a door with a full disk: mostly 503, and most of those at finalize | 105 | 72 |
| 500 at a challenge, away from a full disk | 10 | 10 |
| A timeout at a challenge, probably the end of the run | 3 | 4 |
| No answer at a challenge, in an orderly restart. Probably [a race](../bugs/doors/stop-closes-a-call-that-has-just-begun.md) | 2 | 1 |
| No answer at `newOrder` after a power cut, or 503 at finalize without a quorum | 1 | 3 |

By the examples of a small run, the first row is running Caddys that had kept the dead door's directory, and a few certbots that another door's directory had sent there. It grows for as long as the door stays dead: these are 60 s of it.
The 500s that were read are all dehydrated's, with 10 or 100 names. Two operators had missed an earlier name while they were out, and a third was out now.

| Lost with the door, of what was allowed | Seed 2 | Seed 3 |
|---|---|---|
| A hang of 40 s, across the close | 369 of 810 | 171 of 759 |
| A cut of 30 s | 65 of 497 | 65 of 476 |
| A crash, back in 2 s | 120 of 443 | 150 of 456 |
| A power cut of 90 s | 109 of 397 | 112 of 412 |
| Death for good | 174 of 404 | 191 of 410 |

**One machine gave no valid run at full size.** The one that was tried averaged 27 of the 32 cores. It lost under 200 owners until the 15 s without a quorum. Then a backlog grew that never cleared, and the four load processes ran out of open files.
By their examples, most of its losses are the lab's own, or 503 at `newOrder`. It does not show whether operators with machines of their own would have recovered. Its causes blamed the doors, so the lab now names its own lack of sockets, and fails such a run as incomplete.
The wrong guess was that 800 orders a second would fit because 400 take 12 cores: that leaves no room to work off a backlog. [Nine machines did](one-url-at-full-size.md), with [a stricter count](../bugs/testing/first-try-excused-too-much.md).

## The form in CI

`scenarios/ci/one-name.toml` has 700 good owners and takes 90 s. In eight runs on two to four cores, half of them on dae14858, it had 0 or 1 misses, and 10 to 24 owners lost with their door.
Its bounds are counts: `known_misses = 5`, at first 15, and `lost_with_door = 50`. **`known_misses` must go** once a door steps aside and the directory stays under the name, and `lost_with_door` should then fall to about 30.
It has gone, and CI now allows no miss. With both changes, five runs on four busy cores had none, and lost 43, 13, 24, 16 and 13 with their door. So that bound stays at 50. The model of the DNS has [changed a little](the-names-dns.md).
Every fault in it ends. A first draft killed one operator for good while another was out, and an order stayed `processing` to the end, probably the known issue of an order that only five passed.
