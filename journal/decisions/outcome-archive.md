# Keeping outcomes for a week

**Problem.** An outcome lived as long as its list was needed for issuance: `lifetime` + 2 batches. After an outage the overdue
batches follow 10 ms apart, so an owner who asked once a second saw `pending` and then `expired`.
`TestOutcomeOutlivesAnOutageAndALostDisk` shows that on the old code. A week is 42 million outcomes, and ten times that in a mass reissue.

## What to keep

A list has IDs and verdicts, but an answer also needs the names, and a certificate needs the subject's key, of which the log has
only a hash. Both are in parcels. Keeping parcels whole would keep every proof, and an ACME proof is a JWS of kilobytes. A
request's ID is a hash of all of it *but* the proof, so the request without its proof is small and still checks itself. That is
what is stored, and it gives each entry's account as well.

## Where

| Option | Why not |
|---|---|
| Prune the write-ahead log by time | It keeps its keys in memory, finds nothing by request, holds every lane, and does nothing for an operator that was away. |
| One key-value store for all outcomes | Keys are random, so each batch rewrites pages all over it, and expiry is 250,000 deletions. Damage is to the whole. |
| Put outcomes in the public log | Rejected names and account keys would become public, and 300 mirrors would copy five times the bytes. |
| **One file for each batch, never changed, with its own index** | Chosen. An ID begins with its batch, so a look-up tries a few files. Expiry is one unlink. |

Every section has a checksum, the index's too, because a damaged index would otherwise say "unknown". A damaged file is only one
more untrusted source when it is made again, so a bad index is rebuilt with no peer.

`BenchmarkArchive`, on a busy machine: 142 ms to archive 250,000 outcomes, and 42 µs for a look-up from a closed file. That is
0.6 µs a request, against hundreds for its validation, so nothing is compressed.

## Losing nothing

The archive pulls; the node does not push. It follows the log's windows, and reads each list from the write-ahead log by the name
in its window. The only tie is that pruning stops short of the first list that the archive has not tried. So there is no queue
to overflow or to lose in a crash, and a restart takes the same path as a normal batch.

Missed lists are anchored in their own signed windows, and not by walking the lists' hash chain back from the newest. Both are
sound. The chain must be walked in order and ends at the first list that nobody has, while windows let the list that an owner is
asking for go first. A list is streamed, and a peer that stalls or lies is left at that page for the next.

## When to say "expired"

- **By publication, not by close.** After a long outage a batch is published days after it closed. A batch is published before the
  next is signed, so the third latest time in the next window's signatures bounds it, whatever two liars write.
- **Never by the local clock.** The present is the close of the newest window, so a clock that jumps deletes nothing.
- **Lists from before the upgrade** exist nowhere, and "try later" would be for ever. Five operators computed each list, so when four
  peers deny having one, an honest one of the five is among them. Three denials are not enough: `archive-gives-up-early` is a planted bug.
