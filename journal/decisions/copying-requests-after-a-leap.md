# Copying the requests that a leap passed over

**Problem.** An operator that [leaps](slice-catch-up.md) got the public log, but not the request behind each entry. A revocation covers every entry of its request, and that operator could not
name the others. As door or as a needed endorser it blocked the revocation of a repeated request. Five such, or three and two liars, would have granted one that missed the repeats.
The simulator met the first 4 times in 3,000 seeds. On real files, a door with a new disk had such a revocation rejected: `TestAnOperatorThatLeaptRevokesARepeatedRequestWhole`.

## What ties a record to a window

| Option | Verdict |
|---|---|
| Take a page that three peers give alike | Three honest holders may not be up, or may have left |
| Walk the chain of slices' records, which heads cover | It hashes each slice whole, revocations included. A source would keep those, and a key for each slice that has a record, for 14 days: up to 1.2 million keys |
| **A second chain, of the entries' records one by one, which the close covers** | Chosen. It costs a hash for each entry in `apply` and another in `origins`, and 32 bytes for each tile. A page may begin and end anywhere |

Only the last was built. The closing summary has the new chain in place of the old, which the close still covers through the head before it. Openings moved to the long table, since a page needs its batch's.

## Newest first

A page is checked as it comes, against the hash that the last one began with, so nothing unproven is stored and a lie costs one retry of 500 ms. The window comes from the operator's own log.
The position is written with the index's other marks, so a start goes on from it. A second leap makes one gap of both, and copies again what lay between.

A record names its request's earlier entries, and the later ones have been copied before it. So the index can vouch for every entry from the position on, and says "not yet" for all below.
The long table keeps only the indexes of a repeated request, taken from its newest record. It used to keep what `Find` had, which lacks an entry from before a leap.

A door that cannot tell packs the revocation with no related entries. That is right for nearly all, and five others can then grant it. If it is wrong they say "not yet".

## Wrong guesses

- A page was to be whole tiles. The parser allows 256 records of 33 KiB, which is more than a message.
- The first version checked no page: it read one from a list in the statement that deleted it.

## In the simulator

The auditor no longer excuses such a revocation, checks each stored page against its ledger, and counts an operator as behind, or as forgetful, while it has a gap. With `--revoke` a leap is followed by a revocation at that door,
and liars forge pages. With that auditor the old core fails seed 1199 of `--revoke`, and passes 1 to 300: a repeated request is revoked at a door that leapt in only about one run of 100.

The new random draws met another fault, with no leap in it (`--amend --revoke --outage`, 53 and 65). A request with a short entry came to a door after its lifetime. The door looked it up before it had
judged the entry, and not again until the next close, so "stranded" came up to a period late. It now looks again once the entry has been short for the usual wait.

After that, these passed: 1 to 300 of `--amend --revoke --outage`, 1,001 to 1,300 of `--revoke`, and 501 to 800 of `--amend --revoke`. They had 98 leaps, 1,391 pages, and 13 repeated requests revoked at a door that leapt.

## Not covered

- The speed of a large copy, and its cost to issuance, are not measured. A page is 2 MiB, one is asked for at a time, and an append can wait for its sync. Each peer that lacks a page or lies adds 500 ms in its turn.
- If no honest peer has a batch, the gap stays until that expires, and the operator endorses no revocation of an older entry. Nothing holds back an amendment that removes the last holders.
- While it copies, an operator also says "not yet" for entries of format 2.
