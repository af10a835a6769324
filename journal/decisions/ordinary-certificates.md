# A certificate that every visitor accepts

**The problem.** A site that served a Lantern certificate lost curl and every browser that had not opted in, and a new site was down in a running Chromium for a day.
`Selector.Add` took another CA's certificate, and then never chose it. Besides, 20,000 sites took 820 MB and 11 s to load.

## Who gets which

| Option | For | Against |
|---|---|---|
| Lantern for any client that names the CA in `trust_anchors` | It is the draft's meaning | Chromium names the CA, and cannot check the standalone form |
| **Only what the client announces, with an ID of our own for the standalone form** | No visitor fails | A `crypto/tls` client that trusts only Lantern gets the ordinary one, and must use `mtctls/dial` |

The ID is `E.76.4.ca_id`, beside Lantern's other numbers. Below the CA ID it could collide with a later draft's arcs. An expired ordinary certificate counts as none, since then a guess serves at least some visitors.

## Many sites

A site has both forms of two certificates, and an ordinary chain: about 45 kB once parsed.

| Option | 20,000 sites | |
|---|---|---|
| All in memory, as before | 900 MB, by that size | |
| All but the standalone forms, as bytes | 115 MB live, by adding sizes, and twice that before a collection. Every key is still parsed at the start | Not built |
| **Only names in memory, and the 1,000 folders that were used last** | 70 MiB live | |

Reading only names was not enough for a start in a second: it took 2.4 s on two cores, and 4.8 s when the machine was busy. A quarter is listing, a quarter reading, and the rest PEM and X.509.
So `Watch` now returns after 250 ms, and a handshake during the first look tries the folder that has the site's name. It takes what it finds there only if the client is sure to accept it. Otherwise it waits for the look.

| `BenchmarkManySites`, at 333b2150, on two cores of a busy machine; one run | |
|---|---|
| Until a site is served; until all are read | 0.28 s; 2.4 s |
| Both ends of a handshake: a plain server; one site | 844 µs; 842 µs |
| With names by Zipf's law; with all 20,000 alike, so that 95% are read from the disk's cache | 1,477 µs; 2,215 µs |

Each file was decoded twice, for its key and for its certificates. Doing that once, in d57258aa, cut what a site that is not in memory adds from 1.6 plain handshakes to 1.0.
At that commit `lantern proxy` itself, in three runs on the same two cores, served its first site after 0.29 to 0.30 s, had read all after 2.5 to 2.8 s, and peaked at 174 to 176 MiB over 8,000 different sites.

**The cost.** A site that is not in memory has no earlier copy of a file that is damaged. Its other files still serve.

## Wrong guesses

- The first index listed a folder under each of its names. A provider may copy one ordinary wildcard into every site, and a handshake for that name would then have read all of them. Such folders are now kept apart, and four are read.
- Chromium refused the drill's ordinary certificate, and two ways to make it trust the root were blamed in turn. The key was Ed25519, which Chromium does not offer, so the selector had rightly passed it over.
