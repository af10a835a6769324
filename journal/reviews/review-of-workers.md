# A liar's reading of the workers

The workers were read as a thief with each kind of credential, a dismissed worker, a stranger at the core's port, a client, and a worker that hangs.
Each fault below has a test that fails without its fix, and a planted bug. None was seen under load.

## Faults

**A stranger could stop the core.** The hub took any number of handshakes, each with a file for four seconds. The peers' listener had met
this already, so its lobby (512 connections, of 16 KiB each) now serves both.

**A worker's memory was counted only where a handler counted it.** A stream stays after its handler has returned, until the other end opens
its window. So refusals, greetings and 404s were free, 65,536 to a connection, on any number of connections. A credential to check also had any
number of links. Three cures were weighed. A write deadline bounds nothing, since the rate is the thief's. A flush in each handler loses the
`Content-Length`, for which the worker then charges 80 KiB. So the hub charges every call to its credential until the stream closes, and resets one
that does not fit. Only the deprecated `CloseNotify` tells of that moment: a call's context ends with its handler.

**A worker that answered pings could keep its work for ever.** HTTP/2 answers them below the program. Stopping the process or cutting the wire
stops pings too, and those were the faults that had been tried. The core now drops a worker that has a step queued and reports on none for six seconds,
or keeps one a minute past its time-out. It counts ticks and not time, so its own stall blames nobody. A step that has begun gets so long because a
failure waits for the canary. Such a worker also cost every batch of proofs a second. It now gets no more until its late answer has come.

**An empty result was a yes.** A lookup with neither addresses nor a failure passed with no visit. A thief gains nothing by that, but a
worker of another version must fail shut.

**The core kept whatever a result held,** up to 2 MiB, while the name waited for its visit or its siblings. It is cut down and not refused:
a site chooses much of a result, and a refusal would let it break one link after another.

**Clients could break their worker's link, and keep it broken.** A worker gave up with 64 MiB queued, which is 2,100 of the largest calls, and its
listener has room for them. It then queued them all on the next link at once. Only the core now limits its queue.

**A door that had shed an origin gave 200 to a revocation that was then rejected.** It guesses a request's other entries. Now it sends the
signed certificate alone as well, and those that have the origin take too few entries from an ACME client, and sweep up the rest. To send only the
one entry was simpler, but the sweep needs five operators that have the origin, and the guess does not.

## Tried in vain

- **A yes from a serving worker.** It can make accounts, orders and challenges in anyone's name. But a token is bound to the account's key, and the
  core itself checks each finalize, revocation, key change and deactivation. A streamed call has no relay, so nothing in it is vouched for.
- **A late word on one key taken for another.** A call asks about a second key only once the first has failed, or when the account has none.
- **Repeats.** A thief can repeat a call that it has seen, by dropping its link each time. Any lying door can do so. A client needs the very bytes, and a loss.
- **A forged source.** The proxy sets its headers after those that `Connection` names have been removed.
- **A target that the worker passes on and the core refuses,** which would break the link at each try. None was found by reading; it was not fuzzed.
- **A late result.** IDs belong to one link, and its steps are ended only after its reader has stopped.

## Left as it is

- Two liars and one operator that has shed an outcome still stop revocation by account. That operator does not know who ordered the certificate,
  and must not guess. The cure is to fetch the outcome from peers when it is needed, or never to shed the account.
- Operators forget at a restart that they have a sweep to make.
- A worker that has been dropped may dial again, and hold a few more steps for six seconds.
- A stolen serving worker names any source, and so passes every limit on one.
- `lantern worker credential` follows links when it gives the folder to the core's user. That folder must not be one that the core can write to.
