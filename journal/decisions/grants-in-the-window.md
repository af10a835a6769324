# A batch's window covers its grants

**Problem.** No revocation list has a request's ID. So a rebuilt operator could not copy the status of an old revocation, and asked its peers. It believed three, and otherwise said `expired`.
Each grant also had a key in memory, so a batch kept only its first 12,483.

**Decision.** From version 1 of the rules, the closing summary has the count and the hash chain of the batch's grants: ID, slice, validators, and whether keys were listed.
An operator that has leapt copies them after the same batch's entries, from any one peer. Its gap ends only then, so the existing `tryLater` covers them.

On disk they are pages of 256. At the close each batch gets a hash table of 8-byte cells, salted with the end of the chain. A look-up reads one bucket and one page for each batch of the request's lifetime that has grants.

| Other option | Fault |
|---|---|
| Put grants in the chain of entries | Pages, tiles and the gap all go by an entry's index, which a grant lacks. A batch in which the upgrade falls would have two kinds of chain |
| Chain the whole record | A decision's list can be megabytes, and a status needs 17 bytes beside the ID |
| Copy grants before entries | A round trip more for each of 336 batches, though most have none. The entries' page brings the opening, which says whether there are any |
| A filter for each page, in memory | By estimate: at a million grants in a batch, one false hit in a hundred is 40 page reads for each batch, and anyone can ask |

**Cost.** By count, not measured: about 70 bytes on disk for a grant, and a key in memory for 256 of them. A slice with grants writes the unfinished page again, which is up to 15 KB, in the table that lasts one lifetime.

**What is left.** Slices from before the upgrade have no chain. Their grants stay where they were stored, but an operator that is rebuilt within 14 days of the upgrade cannot copy them. It said `expired`, and now says `tryLater`.
An ID does not show whether it is a revocation's, so that holds for any request that it lacks, if a batch of its lifetime was copied, had such slices, and has a list.
An operator that replayed those slices still says `expired`, so owners are not kept from making new requests. That is wrong only where the earlier release had dropped the grant itself, as `3e43c57d` did past the horizon.
[The review](../reviews/review-of-versioned-rules.md#left) has two rare cases at a rebuilt one.
