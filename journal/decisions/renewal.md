# Renewal: which files, and what survives a crash

The documented renewal was `lantern request` in a weekly cron line. It had no retry and no reload, and a second run threw away the
`previous.pem` that clients still needed. The targets were 10,000 sites in one batch and 256 MiB, and recipes that are really run.

## One file that is true, and the rest derived

A renewal with a new key changes five files that a server may read at any moment. Three ways were weighed, on paper; one was built.

| Way | Why not, or why |
|---|---|
| Rename each file in a safe order | There is none. Between `key.pem` and `cert.pem` the pair does not match, and a reboot then leaves nginx unable to start |
| A folder for each version, and a link to the live one, as certbot has | Atomic, but existing directories have plain files, which would have to become links, and links break under single-file mounts and careless copies |
| **Keep each certificate with its key in one file of `certs/`, and derive the rest** | One rename commits. Deriving is idempotent and runs at every visit, so recovery is the normal path. `server.pem` holds both halves, and all three servers take that |

`cert.pem` and `key.pem` [change at one moment](../bugs/owners/key-and-certificate-disagree.md), but a server can read one before it and the other after. So the recipes use only `server.pem`.
The test takes every subset of the derived files as a crash, and demands the same directory afterwards, byte for byte.

`key.pem` is never derived. Owners put their own key there, and overwriting it could lose one. It is replaced only by renaming `next.key`.

Settings are recorded when they have brought a certificate, and travel in `pending.json` until then. Recording them at the start was
simpler, but one mistyped `lantern request` would have stopped a working site's renewals. The first version had the same fault by
another road: a request whose web root was missing stayed pending, with its settings, and edits of `renewal.toml` were then not heard.
Now only an interruption leaves a request pending.

There is no back-off for a site that fails. It needs state, and an owner who has fixed the cause would be told to wait or to force every
site. A timer of four hours bounds a forgotten site to six requests a day.

## No order waits for another

`Submit` and `Wait` return when all their requests have an answer. One site that takes two batches would have kept 9,999 certificates off the
disk for an hour. A goroutine for each order would have solved that at 40 to 80 MB of stacks (an estimate), and would have needed a layer to
gather calls again. `ObtainAll` moves groups instead, which split when some get an answer first.

A new request is made at most once a period, which is what stops a clock that is hours behind from looping. After a receipt it is made at
most twice: two operators that cannot reach a site while a third is down look like the consortium's fault for ever. Refusals that mean "too late" are
counted apart from those that mean "never". Counted together, two liars and one honest `lapsed` ended the order.

## Ten thousand sites

`go test -tags drill -v -run RenewMany ./internal/cli/owner -sites 10000`: seven real operators, one web server for all the sites, each
with its own account and key, on 32 cores that other work was loading (load average about 100).

| Run, with a period of 46 s | Batches | Peak memory | CPU | Time, with the wait for the close |
|---|---|---|---|---|
| First certificates | 1 | 201 MiB | 59 s | 53 s |
| Nothing due | | 84 MiB | 10 s | 3.8 s |
| New keys, resumed after a SIGKILL | 1 | 202 MiB | 85 s | 47 s |

Each was run once. Operators refused some requests for a few seconds, and the client carried on.

In a profile of 1,500 sites, 77% of the CPU was system calls, and 57% was creating files. Nothing was tuned.

**The first run failed, and not in the client.** Each operator widened its window for the host with every answer, however late. Together they opened
over 6,500 connections to one server, which ran out of descriptors, and about 400 of the 10,000 had an outcome after the first close. Operators now stop
widening when answers slow down.

## Servers

- nginx 1.22 takes security level 0 from its cipher list. HAProxy 2.6 loads the certificate before it reads that list, so the same line fails
  there, and it needs an OpenSSL configuration file.
- OpenSSL will not answer the hello of `crypto/tls`, and no setting on either side changes that. Trying `crypto/tls` first and uTLS after a
  failure would have kept HTTP/2 for Go servers, at two handshakes for nginx, and could not send `trust_anchors`. `mtctls/dial` always uses uTLS.
- HAProxy's master ignores a signal that comes while it is reloading. The drill once sent two within milliseconds.

## A restart while certbot waits

certbot ends at the first refused connection or 5xx. The socket therefore belongs to systemd, held polls are answered at shutdown, and a connection
that was accepted gets its answer. Handing the socket from one process to the next was not tried: the two cannot share a data directory, so there is
a gap in any case. The price is that `systemctl stop lantern` alone no longer keeps an operator stopped. A kill or a power cut still resets the held
poll, and certbot must then order again.

With a period of six minutes, Caddy 2.6, acme-tiny and uacme each obtained and renewed a certificate (`-period 6m`). Their limits at an hour come from their source.
