# Review: the orders' store, the accounts' lease and the requests' index

A reading of the changes since 57a8f0d8. Nothing was run but one unit test.

| Read | Asked | Found |
|---|---|---|
| `account/lease.go`, and its use in the runner | Can a door act for a key whose end is confirmed? | No. A lease runs from when the door asked, and an end waits as long unless all have kept it. It rests on a monotonic clock, which stands still while a machine is suspended. Endorsers still refuse then |
| `order/recruit.go`, `Grant`, `Desk.Sync` | Can a yes or a stamp leave unwritten, or another door bind a stamp? | No |
| `orderstore`, `kv/kv.go` | Can a failed commit, a shrinking or the sieve hide an order? Can the conversion be repeated after a crash? | No, and yes. An own order that cannot be read back during a commit is listed twice for its account |
| `origins`: segments, filters, `Fill` | Can an entry be missed after a crash between the two commits, a leap, or a segment's end within a commit? | No |
| `revoke/negated.go`, `upgrade/start.go` | Can anyone revoke what verifiers still accept? | No |

Not read: `kv/fs.go`, the accounts' store, the log's store, the name index, and `upgrade/agree.go`.

## The stores' tests

- `TestDamageIsNeverTakenForAbsence` had moved from one table to the other, though an unfinished tile's records are still in the first. It now damages both.
- `TestKnownBugAListWithoutMarksForgetsALapsedRequest` became a test of a weaker claim. The owner is still told `expired`, now with the reason. That is no fix, and the threat model lists it as a limit.
- `TestDamageAfterAFailedWriteStopsNoLaterOne` has no successor. Another test catches its planted bug.
