# What a site, a reader or a source can make a node hold

## The problem

Every limit counted bytes on the wire. The memory behind those bytes was the sender's choice.

| Sent | Held |
|---|---|
| 15 bytes of brotli | 16 MiB, the decoder's window |
| 4,000 bytes of tiny header fields, which were free | 82 KiB for the connection |
| One request for a tile of the longest names | 6 MB and more, charged as 128 KiB |
| Eight long CAA records and ten redirects | 37 kB of evidence for a name, for 14 days |

So the tests now compare the live heap with what was charged, for the worst input that we could think of.

## Sites

**Decoders.** A cap on how many run would leave each costing 16 MiB of work. The output is at most 1 KiB, and a window has no effect on an output
that is shorter than it. So brotli's header is rewritten to the narrowest window that has the same number of bits, and zstd decodes into a fixed buffer.
One runs at a time. 297 such answers at once now take the heap to 28 MiB, against 13 MiB uncompressed.

**Visits.** A limit for each connection is not enough: 12,000 visits with three connections each, at the size of a real chain and real headers, is more than
the machine. Visits share a room, and pay 16 times what they read below TLS. Two inputs cost more than that, and are capped instead: cookies, and URIs in a certificate.
When the room is full, someone must go.

| Who goes | What is wrong with it |
|---|---|
| The newcomer | A crowd that is in keeps all others out |
| The oldest | A slow, modest site loses to any flow of large answers. The test shows it |
| The largest | Honest TLS sites lose to a crowd that stays just under their size |
| Most bytes times age (chosen) | A crowd must be both small and quick, and then it holds little |

The price: the room has space for a few thousand slow TLS visits at once, not 12,000. Those cut off are retried, with the true reason.

**Evidence.** One fixed cap is either too small for honest CAA sets or too large for the disk. A name gets 1 KiB (803 bytes on disk when padded), until its batch
is 16 MiB over 100 bytes a name, and then 128 bytes (under 200 on disk). The test is on compressed bytes, so ordinary names never trip it. A party that does trip it
shortens others' evidence for that batch, and cannot remove it. The number of names is for admission to bound: nothing here can.

## Readers

The first idea was a higher factor on the bytes of a header. It misses a header that comes behind another call, which is already in net/http's buffer when
the call ends. Under TLS only the plain text shows that, so the meter moved above TLS and counts lines. The worst header now holds 301 KiB, and is charged 750.

A document's size is not known until it is built. A share builds one at a time and then pays for it. That holds a share's building to one core.
A first cap of half the budget for a source counted all that it held, and so refused answers to a source with many long polls. It counts large answers only.

The shares of bandwidth stay. They divide time, which a budget of memory does not.

## Sources

A follower has up to 16 readers, and a source could make each take a 16 MiB frame and inflate 16 MiB. With 16 readers on lying sources, the test holds 147 MiB
without the limit on inflating, and 65 MiB without the places for large frames. It holds under 32 MiB with both. A source has one of three places, so two slow liars leave one.

Keeping an old outline once its entries have failed was not enough. A source that offers entries and stalls held every place in which gaps are filled, so
older outlines were never asked for. After one such failure outlines go first, and old entries leave them a place.

## A real mirror

Peak resident memory, with default settings, on three cores. The log has 12 bundles of the longest names, and two of three sources lie. One run each.

| Crowd | e9294e5 | Now |
|---|---|---|
| None: copying alone | 151 to 186 MiB | 111 to 120 MiB |
| 300 readers of large tiles that read nothing, from one address | 2,944 MiB | 218 MiB |
| The same, from 40 addresses | 2,441 MiB | 227 MiB |
| 8,000 unfinished headers | 284 MiB | 171 MiB |
| Both of the last two | 3,914 MiB | 224 MiB |

Beside the 40 addresses, another reader got the tip, and 429 for a large tile.
