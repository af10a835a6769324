# Stepping aside

**The problem.** With one URL, dae14858 served 98.0 to 99.4% of owners at the first try, [mostly failing at dead doors and full disks](one-url-at-full-size.md). A door that was cut off or out of disk passed the name's health check, and one that was cut off sent every sixth client to a dead peer.
An orderly restart in a burst gave 233 of 376 slow finalizes 503. Of nine stock clients, only a refused connection moves all cheaply, and one 503 ends six.

**The choice.** [The manual](../../docs/operators/one-url.md#stepping-aside) has the rules. They are one function, `asideRule.look`, which reads only what the core has last published, so it works while a lock is stuck. A pulse has one more bit: "serves and has room".

| Option | Why not |
|---|---|
| Fail the check whenever the door is unhealthy | In an overload or without a quorum all are, so all would leave. Two liars that never fail it would then have the name |
| Use `/v1/health` as the check | It fails for a disk that is only short, and passes for a door that is full or stopping |
| Step aside the moment that no peer echoes | A core that opens again hears nobody for a moment, and its sockets would close for nothing. So that takes a second |
| A cut-off door probes its peers' public URLs | A cut that takes the links mostly takes those too. It remembers who served when it last heard a quorum. One that dies later is still named, until the DNS drops the door |
| `shutdown` and `listen` on the name's socket | It keeps the port, but `Accept` then fails in a loop that needs the same gate. Closing and binding again is plainer. Both reset queued connections without `IP_MINTTL` first, which a test plants |
| `Connection: close` on every answer | A door steps aside for load too, and its orders under way would pay a handshake for each call. Only calls whose `Host` is the name get it |

## Two changes to the design

**Clients that keep the directory get the name's from any door.** The design had a door that stands aside name another door. A Caddy that started in those seconds would then be tied to that door for months, which is the fault that the name is there to cure.
So clients that are known to follow a 307 get the name, and their new account or order is redirected to its own URL, with `Connection: close`. Each redirect waits 2 s, since clients follow ten and the DNS needs up to 10 s.
A call that comes back all the same is redirected to another door's own URL, although it is signed for the name. [A proxy needs that](../reviews/one-url-tried.md).

**A poll still gets 503 in three cases,** because an unfinished status could be false in each. Without a lease, the door cannot tell whether the key has been replaced, and a former key must read nothing. After a restart, it cannot tell whether its disk is old.
And an authorization that has failed is shown only once five have stored that. All three hold the call for 20 s, so 15 s without a quorum costs only time.

## A full disk

A write that failed was answered with 503 at once, so that clients "should not wait for a disk to be mended". For a stock client that is the end of its run. The call now waits for the disk as it does for a quorum, and new orders go elsewhere.
To finish orders from memory was not built: a challenge's result and a finalize's stamp must be on the disk before anything rests on them.

## The drain

A stop first waits for orders whose clients are calling. The door notes, for each order, until when its next call is due.

| Option | Why not |
|---|---|
| Wait until no call has come for some seconds | A door's own URL may never be quiet, and an idle door would be slow to stop |
| Wait for every open order | Most abandoned orders stay open for hours |
| Refuse new orders meanwhile | dehydrated has read the directory already, and exits. They are taken, and the next process finishes them |
| Wait for 30 s | That was built first. A busy door always has an order of a hundred names, so every stop took the whole bound, and three doors stood aside at once in an upgrade. 20 s and the last five still cover any call that was open at the signal |
| Always give the DNS its 10 s | Only a door whose check has been asked lately needs to |

At the old bug's script, which restarts a door twice at twice its capacity, 146 finalizes were slow at a stop, and none was lost. That was with the drain alone. What is still open at its end now gets a 307 or `badNonce` as well.

**A wrong guess:** that the lab needed no change. An overdue restart held up all later events until the operator had exited, so the first run had no broken resolver and half a full disk, and reported 100%. A stop also used up the time for which its operator was to be away. And a second restart killed an operator that was still draining. All three are mended.

**No call is held beyond 25 s.** Each wait had its own limit, and they added up: 20 s for the start, 20 s for the lease, and then 25 s for the disk or 11 s for a search. One deadline now ends them all, for registrations and calls about orders. dehydrated has no limit of its own, and is still kept for longer.

## The watchdog

systemd's, through `sd_notify`. A process that has stopped altogether cannot kill itself, and one mechanism then does for a stuck core too. That gets a minute, since an overloaded core can take 10 s for a step, and a kill would lose its calls.
A disk that hangs is left alone: the process could not even die, and it still serves the log. The units were not run under systemd. A test plays its part on a socket.

## What it gives

`one-name.toml` at a twentieth of its load, on four cores, with `drain = "150s"`. These are both runs. The full size was not run here.

| | Seed 21: **void** | Seed 22 |
|---|---|---|
| `first_try`, of 12,200 | 99.992% | **99.984%**, for a target of 99.99% |
| Missed | 1 | 2 |
| `lost_with_door` | 47 | 44 |
| The wait: median; p99 | 4.2; 44 s | 4.4; **36 s**, for a target of 30 |

In seed 21 the lab killed a draining operator, which then stayed down. Nobody missed for a dead door, a full disk, a restart or the 15 s without a quorum.
All three misses were lego's orders of 100 names, which take minutes. Two operators had each been out for some earlier name, lego had taken those responses down, and a third was dead by the end. The same five must pass every name, so no door can mend that.
Such orders are 0.4% of the load, so the target is out of reach until an entry can have different validators for different names, or the order has more spares.
