# Serving clients from workers

## The problem

Serving clients was half of a busy ACME door's CPU, and its 20,000 files bounded the polls that it could hold. At 11,200 orders a
second the busiest door gets about 25,000 calls a second. Workers can be added and the core cannot, so the figure that counts is the
core's time for each call. Any balancer may stand in front, so all state stays in the core, and so do the handlers.

## How a call travels

Measured with real processes on six shared, busy cores: 200 clients read one authorization under a P-256 account for 8 s, without TLS.
CPU is each process's own, divided by the calls.

| Way | Core, µs a call | Workers, µs a call |
|---|---|---|
| No workers | 152, 156 | |
| `httputil.ReverseProxy`, an HTTP/2 stream for each call | 197 | 143 |
| Items on a link, and the worker checks the signature | 63, 65, 68 | 189, 189, 192 |

A plain proxy makes the core slower than having no workers. So ACME goes on the link, where 25,000 such calls a second would take 1.7 cores.
The rest stays with the proxy: the native API is called in bulk, and its bodies and answers run to megabytes.

The price is in the sum: 255 µs against 155 for this call. Workers buy room at the core, and cost CPU in all.

The core still parses each JWS, which is 16% of its time here. Taking the worker's parse would give the server two ways to read a
call, one of them on trust. It was left. A finalize still costs the core two signatures, and was not measured alone.

## Who names the key

The first plan was a cache of account keys at each worker, learnt from the core's answers. It was dropped unbuilt. When every site
orders once, and calls are spread over four workers, each worker's first call of an order misses: three or four of eight. A cache must
also learn of key changes.

Instead the core, which looks the account up anyway, sends the key and asks whether the call is signed by it. That is one more item each
way, and the worker keeps nothing. After a no, or five seconds of silence, the core checks for itself.

It asks only about calls whose signatures no other operator ever sees: new accounts, new orders, challenges and reads. A lying door could
invent those. Everything else is checked in the core, and the list is of what may be asked, so a new resource is safe by default.

## Held polls

The worker parks the client's connection, and the core parks the call with the same `serve.Park` as ever. That leaves the core no
goroutine and no body: 3,310 bytes were measured for each, some of them the test's, and it is charged 4 KiB. The guess had been 2 KiB.

Keeping nothing at all would need a second waiting room in each worker, a pace shared between them, and a way to read an order without a
signature. With the record in the core, one waiting room paces all workers, and `held_polls` means what it did.

## Memory

The core's `listen.memory_mib` is divided equally among the workers that are linked. With one budget, a stolen worker could name any
sources and shut the others out. With a whole budget for each, the setting would no longer bound the core.

Go's HTTP/2 allows 250 streams on a connection, and then dials for each waiting call. A burst of 4,000 calls took the core to 1,017 open
files. With the limit raised, and two connections at most, it stayed at 56.

## A call whose answer is lost

A worker that loses its link sends its calls again, and a balancer does so for one that is killed. The nonce is spent by then, and
dehydrated exits at `badNonce`.

| Option | Why not |
|---|---|
| Keep every answer for 30 s | At 25,000 a second and a kilobyte each, 750 MB |
| Make the nonces good again when a link breaks | The repeat often comes first, and any other message could use the nonce |
| Also repeat a call whose client hung up | Anyone could then pin the core's memory, and replay without end |

So the core knows a call by the hash of its body until the worker says that the client has the answer. The same bytes, on another link,
wait for the first call's fate, and are served only if its link broke: once for each break, and within 30 s. The handlers already
took a client's own repeats. The worst result is a second order that nobody uses.

At first a repeat was held for its own 20 s. A poll that had waited at a worker which then hung came to more than the 30 s that clients
allow, and 8 of 1,400 owners gave up. A call now keeps the time at which it first came.

Also at first, a broken link ended its calls' contexts. The server takes that for a client that has left, and gives up its place in line.

## Stopping

A balancer that cuts a failed server's sessions would cut those of a draining one too. So a worker that is stopping answers `/health`
with 404, which HAProxy can be told to read as "no new calls" and any other balancer reads as down.

The first run of `scenarios/ci/worker-faults.toml` lost one order of five names, which was invalid at its finalize. With a lifetime of three
8 s batches, an order can expire 8 s after it is made, and a hung worker takes 5 s to find. The scenario now has a lifetime of six.

## What the faults cost

`scenarios/worker-faults.toml` at 34 orders a second, for its first three batches: one worker killed, one hung, and four restarted in turn.
Of 6,048 good orders 8 were lost, with 570 names. With no workers and no faults it was also 8, with 570 names: the largest orders, of clients
that try their names one by one, do not finish within three batches of 60 s.

At that low rate the busiest core took 44 CPU-seconds either way, and its four workers 59 more. Workers are for load, or for keeping
the core closed. They save nothing on a quiet operator.
