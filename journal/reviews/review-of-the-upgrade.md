# A second reading of the upgrade

It read the pledges, `operator/upgrade`, `datadir`, the archive's copying and lookups, and what endorsers and orders do with a held request. It did not read the parsers in `lane` and `tally`, or those of the first two releases' orders.

## Fixed

- [An outage after the first entry rejected the other receipts](../bugs/upgrades/an-outage-rejects-held-requests.md), with three smaller faults.
- [Liars could revive an expired request, spoil a proof, and take memory](../bugs/upgrades/liars-and-held-requests.md).
- [A receipt was called unknown](../bugs/upgrades/a-receipt-was-unknown-during-adoption.md).

No way was found to a yes without the operator's own check, to both protocols deciding a batch, or to the removal of a file before its content is synced. With two liars, none was found to a false slice 0.

## Left

Only the first has a test.

- A request sent in the pause is held at some operators and not at others, until one more of its holders upgrades. It has no receipt. Liars can cause the same split for a request that one or two others held.
- If slices begin in batch 0, an emptied operator cannot tell that from a founding, and adopts nothing.
- An emptied operator with an outdated policy file believes three of that file's members about slice 0. The runbook has it fetch the current file.
- Each liar's list can take memory for three times `capacity` in IDs, some hundreds of megabytes, until every member has answered.
- Two liars that answer just within a second could stretch the adoption of 250,000 requests to half an hour.
- An operator that returns after a rejection may lack the reasons that its peers found after the upgrade.
- The simulator still gives held requests the first, fixed stamp.

## Runs

All were on four cores of a busy machine.

| What | Result |
|---|---|
| The manual by hand, from `7b43e8ed` to `ef26d05c`, with seven operators and two mirrors | As written. certbot's order across the upgrade was issued. After `--instant` its old account had a certificate in 3.3 s. It and `lantern revoke` each revoked one of format 2 |
| 255,000 receipts at four operators, a power cut, and `ef26d05c` | All had one entry within 160 s. An operator took at most 802 MiB, and `wal/held` 108 MiB. One run, not repeated after the fixes |
| After the fixes, a power cut just after the first entry, for six closes at a lifetime of three | The other requests were entered, and the first was not entered again |
| 150 seeds of the simulator, patched to move the stamp | Two failed because its judge gave an entered request the moved stamp. They passed with that patched too |
| `TestUpgrade` after the fixes | All nine parts pass. It now wants `rejected` for a bad request, with a reason from a quorum |
| The same twice, with all processes stopped for 3 to 12 s every 4 to 14 s | Nine of nine the first time. The second run ended with no verdict while one part hung |

That part was "a close that is locked". A stop across the close left two of the four with no vote for a value. They rightly said `is ready`, and the drill waits for all to say `has voted`.
