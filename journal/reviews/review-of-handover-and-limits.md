# A liar's reading of the handover and the limits

The changes in [handover.md](../decisions/handover.md), [revocation-room.md](../decisions/revocation-room.md), [disk-budget.md](../decisions/disk-budget.md) and
[memory-for-strangers.md](../decisions/memory-for-strangers.md) were read afresh, as two lying operators, evicted keys, an owner, a site and a mirror would
read them. That found no second head and no forgery. It found five faults, and each came in with a fix. Each test below failed first.

## Found

**A move and a restart stopped the log.** An operator that starts with an amendment takes its peers' keys from the new policy, so that a
replaced key cannot answer its recovery. It took their addresses from there too. But the runbook moves an operator only once its address is in force.
With two down, and one restarted between windows n and n+1, real processes published nothing in two minutes (`TestAMoveOutlastsARestart`).
The simulator and the model have no addresses, and the runbook's drill moved from `127.0.0.1` to `localhost`. Dialing only the old address would fail
the opposite case, an operator rebuilt long after the move. So a link has both, and a failed dial goes on to the other.

**A door could revoke a neighbour.** Once outcomes could be shed, a revocation was allowed to leave out its origin, and to name more than the origin's
entries. An ACME client signs a certificate and not a list. So a lying door could add another certificate for the same key and names, from the batch before
or after. An operator that has the origin now refuses that, unless the key is listed too: both then fail anyway, and that revocation must not be lost.

**A site was blamed for the operator's shortage.** A visit that was cut off for memory failed as `connection`, and used one of four tries. To call it this
machine's failure would have given it tries without end, and a crowd could then keep the room full for as long as its requests live.
It is now `serverInternal`, and is treated like a request for a pause: 24 tries, and fewer visits to that host at once.

**A revocation could cost more than a whole allowance.** Listing a key costs over 250. With `intake.per_source = 100` it was told to try later in
every batch. A source's first request in a batch now always fits.

**One liar could hold an owner for ten minutes.** The client waited while bytes of a revocation list arrived, and any bytes would do. A least rate is no
cure, since no window signs a list's size. The client now waits that long only after three operators have been slow. On a slow link that costs 30 s.

Beside those, a later edit of `Validator.Floor` had dropped the case of a full disk, which then took certificates again. Its test is in
another package, and was failing.

## Tried in vain

- **A second window n+1.** Five answers of seven share three operators with the quorum that signed n+2. With the forgetful operator and one liar among
  them, the third is ahead, and its answer does not count. Newcomers that have not caught up do answer, but they did not sign. With an empty seat, four of six do the same.
- **Two amendments in a row**, for four retired keys. An operator that is given the second serves nothing before the window that recorded it.
- **A leaver, which waits for no answers.** Its keys already count among the two faults.
- **Signing missed windows**, which lost its own guard. It waits for the recovery, and signs only behind a window that a quorum has signed.
- **Listing another's key by its twin.** That takes a signature by the negated point, or the factors of the modulus.
- **Ending another's request through a made-up origin.** One that is not checked must be too old for any tally to look at.
- **Banking yeses to overfill a list.** A yes is charged to the batch of the request's first chance, and it has two.
- **A notice from retired keys.** Three members in force must serve it.
- **An RSA key with another exponent.** Both doors refuse it before a receipt, and a certificate that has one can still be revoked.

## Left

- Evidence. With the door's charge for each name, one address at seven doors gets 1,749,900 names an hour. A line that is padded to just what a brief one
  keeps took 127 bytes, which is 75 GB a window. And once one site has spent a batch's excess, everyone's lines are brief.
- Two liars and one operator that has shed an outcome are enough to stop revocation by its account. An ACME door that has shed it says that no account is on record.
- A door that has shed an origin guesses the request's entries from the batches beside it. If it guesses wrong, the others reject a revocation
  that has had its 200: for a second entry that is further off or, unless the key is listed, for a neighbour that is not the request's.
- The model has four seats. It has neither the leaver's exception nor an empty seat, so those rest on the simulator and on the count above.
