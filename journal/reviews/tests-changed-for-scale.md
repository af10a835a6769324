# Are the tests as strict as at 57a8f0d8?

This read the removed and changed lines of tests, scenarios, judges and planted bugs up to aa407d50, and each deleted row of the known issues. It ran nothing.
It did not read the rewritten tests of `lantern stolen` or the owner's other replacements, new tests, or the lab's cheaper keys and connections. The owner's rows below are by their author's account.
The changes to the tests of the upgrade and the origins were left to another reading.

No rule of `checker/` changed, no CI scenario was eased, and no test is newly skipped. `ci/overload` and `ci/idle-burst` are now the harder forms that used to fail.
Of 904 planted bugs one went, with its rule for peers of an earlier release.

## Looser, because the product changed

| Test | Was | Is |
|---|---|---|
| `TestADamagedOrderIsAsOnALostDisk` | The order beside the damaged one survives | One bad block sets the whole store aside, with every unfinalized order |
| The simulator's bound on a door's unsettled bytes | 32 MiB, and 16 KiB a parcel | 48 MiB, and 24 KiB |
| The simulator's rule for an order's door | All its entries are that door's | Its first is |
| Tests of a key change or deactivation that some operator lacks | Confirmed at the quorum | Up to 2 s later |
| `TestOneAddressCannotFillTheDiskOrTheLists` | 1,700 keys a batch | 60,000 at once, and then about 3,700 |
| `TestWhateverIsEndorsedFitsTheList` | Owners and a decision fit half a list | Owners alone take 15.8 of those 16 MiB |
| `TestLongOrdersTakeTurns` | 11 minutes beside a hung hook | 20 |

## Looser, with no need shown

- A simulated ACME client now gives up on any unready order that is past trying. The case was a door on an old disk, but the condition does not ask for that.
- `TestDamageAfterAFailedWriteStopsNoLaterOne` and `TestOrderThatWasPlacedTwiceOpensWithoutItsFirstEntry` went with the old store. Nothing meets damage when the new one reopens after a failed write.

## Known issues that were deleted with less than a fix

| Row | What is left |
|---|---|
| Starved operators with two liars rejected a few good requests | No cause or new run is recorded. The sentence is restored |
| A reload command runs twice in one `renew` | It still does with `instant = false`, as in the old test. The row is restored for that |
| Finalize takes 10 to 16 s with two out | It took 3.8 to 4.9 s in three runs of 30 s. The row's scenarios were not run at their own size |
| Five passers, and one is down | Not cured once the responses are gone. The threat model says so |
| A good site waits for silent ones | A site that needs over a second still does. The challenges' bound went from 200 ms to 2 s |
| `server.pem` in an offline run, `cert.pem` beside a revoked certificate, a linked key's group | The tests now assert today's behaviour, or have the owner run `chmod` once |
| A lapsed request in a list without marks | It is still `expired`. There is no cure |
