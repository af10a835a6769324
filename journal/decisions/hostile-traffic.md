# Hostile traffic, and how it is judged

## The problem

The release passed every scenario, and rejected up to 2% of sound requests on traffic like a real CA's. The scenarios had
20 ms hosts, few failures and one source address, and the judge counted rejections without reading their reasons.

## Is a reason true?

A site already kept one bit for each operator: "was shown every right answer". It now keeps a byte: that bit, one for each of the
six kinds of problem that it has given grounds for, and one that says the grounds were not its class's doing (a host's limit, a
brownout, a response taken down). Without that last bit the name in a no cannot be checked, and with a byte for each name the
log of `mass-reissue` would take 220 MB on each machine instead of 88.

| Option | Why not |
|---|---|
| Derive the true reasons from the site's class, with no log | Host limits and brownouts depend on when the operator came |
| Send each no to the sites, and let them rule | 7 noes for each of 250,000 rejections, to 7 machines. The load fetches 7 bytes a site instead |
| Compare the detail's text | It would tie the judge to the product's wording |

On the release, the first run of the small `overload` had 32 false reasons in 42,892, all of them "timed out" for sites that
answer in 2 s or less, and the small `flood` had one. No count of rejections had shown the second.

The judge cannot tell a site that was slow because the lab was short of CPU from an operator that gave up early. That errs towards
a false alarm.

## Silence without files

A silent host took one of the lab's 20,000 files for each waiting operator, and past 8,000 the lab reset the connection, which made
silence cheap just when it should hurt. `hard-day` needs about 50,000. A socket filter on the listener now drops packets to
127.2.0.0/16, so a `firewall` site costs the lab nothing, and needs no privilege. Such a site never sees the visit, so it logs its
grounds when the operator learns the address.

## Owners who ask twice

A new request has new tokens, and tls-alpn-01 can show only one answer, so a site cannot derive what to serve once owners renew.
ACME tokens were worse: sites answered any http-01 token, for ever, which hid every fault that depends on a response coming down.
Owners now send their responses to the sites, gathered every 20 ms, and first native requests stay derived.

A refused request can still be entered, and so can its replacement. With one key the judge could not tell that from a request
entered twice. Each attempt now has its own key, as with certbot, so both checks stay exact, and a race of two keys for one
order shows in the log. The release entered both keys in 17 of about 20 races.

## Wrong guesses

- Owners at first waited out a `Retry-After` before trying any other door. One full disk then cost 24 of 600 requests. The time
  is now kept for each door, as `client` does.
- `--record-every 200` kept every 200th index. Bad sites have the odd indices when half are bad, so the first record of `hard-day`
  had 250 requests, all good. The sample is now scattered.
- `ci/overload` counted full batches as success. In some runs over half of their entries belonged to owners who had been told to
  come back, and had no receipt. It now bounds the requests issued to owners.

## What was not merged

The judge, the simulator's audit and the checker each test the same five promises. `duplicates` finds no shared run of six lines
among them. The audit reads lanes, votes and outcome lists under a fake clock; the judge has only what HTTP serves, and keeps
four bytes a request so that it can follow 40 million. The rules that both could share (one head for a number, a new validator
in each later entry) are a few lines each, and a common type would have to carry either's state. They stay apart.

## A real resolver

Pointing unbound at one server for all of `.test` would have measured a forwarder, and one silent name would have slowed every other.
So the lab serves a root, which refers each site to one of the scenario's name servers or to a dead address. A referral cannot name
a port, so the operator is known there by the addresses that it is given.

The first run on separate machines had 68 false reasons and 6 good requests rejected in 25,000, all for slow dns-01 sites. Their name
server answered other names in 20 ms and this one in 2 to 20 s, and unbound, which times each server, said SERVFAIL. Raising
`infra-cache-min-rtt` to 2 s changed nothing (111 false reasons against 113). No operator's timeout can help such a site, so with a
real resolver only web hosts are slow.
