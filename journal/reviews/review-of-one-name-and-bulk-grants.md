# Bulk grants, the last wrong answers, repeats, and the accounts' new store

A reader who wrote none of it read the changes to endorsing, ordering, signing and verifying after `7b0da848`, up to `aed2d083`.
It found no way to a forged certificate, to two heads, or to lost data.

## Found and fixed

| Fault | Test, which failed first |
|---|---|
| An operator that [salvaged its orders within a run](../bugs/acme/a-rebuilt-door-took-invalid-back.md#without-a-restart) said `processing` after `invalid` | `TestAPeerThatSalvagesItsOrdersDoesNotTakeInvalidBack` |
| After such a salvage, a repeated call made a lost order afresh, so `invalid` became `pending` | `TestARepeatedCallDoesNotReopenAnOrderThatDamageHasTaken` |
| The conversion set a damaged `accounts.db` aside with no word in the log or in health. Only the doctor told | `TestAnEarlierReleasesDamagedAccountsAreNamedUntilTheyAreFetchedAgain` |
| The accounts' first scrub came a period after the start. Until then an operator with a damaged table did not call itself forgetful, and if it was idle, Pebble repeated a failing compaction without pause. The scrub is at the start again | `TestAStartFindsDamageToAccountsThatNobodyReads`. Its first draft, which also changed a twin, spun for ten minutes |

## Answers that were moved out of "Wrong answers"

| Answer | Judgement |
|---|---|
| No `alreadyReplaced` at a second door | True. It departs from a SHOULD, and the threat model says so |
| 404 for an order with no entry whose disks are all lost | True, but [one reason for it was false](../bugs/acme/order-gone-after-rebuilds.md): a lying door can still enter the order. The threat model now says so |
| `expired` for a revocation whose status an earlier release dropped | True, by the API's meaning of that word |

## Checked, and sound

| Change | What it rests on |
|---|---|
| Grants made together | `Grant` checks the key and the stamp again under the lock, and a second copy of an order waits for the first one's grant. Facts are read after the task has named its slice, and `apply` voids a yes by any later ending. `Sync` follows the last grant |
| Confirming a commit number | An answer of an earlier life only restarts that peer's span. The rebuilt peer counts as one of the two faults |
| Claims to unsigned contacts | Each peer has one, under the keys in force, and pays for it. Three must agree |
| Repeated visits | Each is the name's own visit, and a name has three at most. One flag gives a check to its visit or to its hedge, so no name passes twice. A yes is dated from before the first lookup. A preview's result reaches no check |
| Replayed calls | Calls about an order are good only at its door, while the policy lists their URL as a member's. The others act once, or make an order that only the owner's signature can advance |
| The accounts' conversion | All five releases with feeds list every record in one. The directory's version rises first, and Pebble syncs the old file's removal before any new account |
| Reused batches, and tables written in pieces | `Commit` gives Pebble a copy of the batch, and Pebble syncs each table that it keeps |
| The key behind an agent | Each signature is verified, the guard wraps it as it does a file's key, and nothing derives from the unused seed |
| The dialer | `TestADialerRefusesAGoodCertificateThatIsMisused` adds ten cases, in both versions of TLS. All were refused |

The planted bug `account-no-sync` is back, in Pebble's terms. `TestDamagedAccountsAreNamedAndFetchedAgain` stays weaker: see below. The other changed tests are as strict as before. The fixture's `LoneCopies` keeps the older tests on the path where a peer can have the most stored, and three new tests cover the other.
The import's test now judges one account, but by real calls and within 5 s. The tests that demanded `badNonce` for a repeat now demand the repeat's own answer, or an old nonce.

The simulator passed 70 new seeds each plain, with amendments and revocations, and with outages.

## Left

- Files of accounts that are cut short under a running operator are found only by the doctor, or at the next start. Pebble does not read its log again, as bbolt read its mapped file, and it answers truly from memory meanwhile.
- Pebble still repeats a compaction that meets damage, until the store's next write or scrub mends it. That costs an idle operator CPU.
- An `accounts.db` that is restored by hand replaces a newer store beside it. The operator is then as one with an old disk, and copies the rest from its peers.
- A lying door can hold back contacts without dating a nonce ahead, if the owner then sends the stored ones again, since unchanged contacts are not stored. The stated limit has the same effect.
- A replayed order with `replaces` can get its owner a true `alreadyReplaced` at another door, for an order with other names.
- A native client that has not heard of an amendment would count twice a survivor that answers under a removed operator's name. It trusts that operator anyway, which is a stated limit. This was not staged.

Not tried: real processes, real releases' files beyond those in `testdata`, and a real agent.
