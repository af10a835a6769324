# What an operator believes of its resolver and its network

## Denials

An empty CAA answer is the one denial that permits something, so it needs the SOA record of a zone above the name. RFC 2308 allows a denial with no SOA, and a few
name servers send one; their names now fail with `dns`. Empty answers of other types only ever lead to a no, so recursion is enough for them.

## DNSSEC

The canary's made-up name cannot show validation: `com` uses opt-out, so its denials are never marked secure. The canary asks for the zone's SOA each second, from the resolver's cache.
While that lacks the AD bit, every lookup fails as the operator's own fault. Answers in the second before it notices are believed. A public CA believes nothing until the first good probe.
A resolver in permissive mode still sets the bit on good zones. Only a name that is known to be bogus would show that, and the shipped files [make one](../bugs/validation/permissive-resolver.md).

## Source ports

A socket for each query is 70% more CPU for the validator ([validation-plumbing.md](validation-plumbing.md)). A port for 16 names or 0.1 s gives a forger the same guess to make, and no time to learn it.
Moving waiting queries to the newest port would bound the open sockets, but would lose the reply of a slow name server. On loopback four ports serve for ever.

## Owners who close port 80

The canary took four hosts that had just passed as proof of its network. Standalone clients close the port when they are done, and do so to all seven operators at once.
The two mistakes are not equal. One operator that wrongly blames sites is outvoted. Seven that wrongly blame themselves stop the CA. So only evidence that owners do not produce by accident counts.

| Idea | Why not, or kept |
|---|---|
| Count a refusal as a sign of life | Owners' firewalls drop packets too. |
| Probe a host again a minute after it passed | A native client may listen until its batch is published, and then all close together. |
| Dial the other operators | That tests port 443, and DNS already shows that the link is up. |
| Hosts that have passed at least every ten minutes for two periods | Kept. Only shared hosts do that. For other hosts, only a local error counts. |

The price: for two periods after a start, or in a quiet consortium, an operator behind a firewall that drops port 80 blames the sites.

## unbound

The shipped file dropped queries for two reasons: `wait-limit`, 1,000 replies for one client, and `discard-timeout`, 1.9 s. With the old file, the new drill had none of its 3,000 queries answered by a
name server that took 2.5 s. The file now also has four threads on one socket, since four client ports hash unevenly onto four sockets, and no QNAME minimisation. These were changed together.

`BenchmarkUnbound`: unbound 1.17.1, nsd 50 ms away, four queries for each new name, all in one zone, so with one referral fewer than in life. The 32-core machine was overloaded
(load 90 to 340), and unbound was held to 4,475 ports a thread by the limit on open files.

| File | Zone | Names a second, and in all | Answered within 2 s | unbound's CPU for a name |
|---|---|---|---|---|
| old | unsigned | 10,000; 16,000 | 31.5% | |
| old | signed | 2,000; 16,000 | 92.3% | 473 µs |
| new | unsigned | 2,000; 30,000 | 100% | 458 µs |
| new | unsigned | 10,000; 150,000 | 99.97% | 314 µs |
| new | unsigned | 20,000; 300,000 | 65.8% | |
| new | signed | 5,000; 75,000 | 100% | 571 µs |
| new | signed | 10,000; 150,000 | 94.9% | |

A first run at 20,000 a second showed 100%, but lasted 1.5 s, which the 2 s of grace hid. The resolver costs two to three times what the validator does for a name.
Re-issuing everything in an hour is about 30,000 names a second, so it needs twelve threads or more, which was not measured.

## The cache and a fresh record

No setting of unbound exempts one type from its cache, and a TTL of zero would send every lookup to the root. Nor can a stub tell whether an answer was cached. Remembering what
this operator has asked would miss a restart, and anyone else's queries. So a missing or wrong TXT record, or a CAA record that forbids, is looked up once more when its TTL has run out. The file's
`cache-max-ttl` went from 60 s to 10, so that the wait fits an ACME challenge. A name with no address gets no second look: that is the commonest junk, and its denial is kept for only 5 s.
