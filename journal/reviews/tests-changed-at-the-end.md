# Are the tests as strict as at aa407d50?

This goes on from [the last such review](tests-changed-for-scale.md), up to 8f559ea9. Someone who wrote none of the product read the removed and changed lines of tests, scenarios, judges, planted bugs and `.ci`,
and each deleted row of the known issues. New tests were not read, and nothing was run for it.

No scenario's workload, seed or bound changed. All 970 planted bugs are still there. Most changes only follow a new name.

| Change | As strict? |
|---|---|
| CI gives `junk-overload` ten cores, and not five | **No.** Its rules are the same, but it is less overloaded, and the change followed a failure of `P4/no-spare` |
| The slow reader in `internal/acme/burst_test.go` has 1,600 in place of 30,000 | Yes. The link is slower because the answers have shrunk, and the assertions are the same |
| The simulator dates a check as of the yes (db7d13ab) | Yes. A yes on an old check still fails. It excuses only a pass that an older one replaced afterwards |
| The simulator no longer asks that an operator has recovered when it *sends* a head's signature | Yes for new signatures, which `auditCosign` checks as they are made. Sending an old one early is no longer caught, and signs nothing new |
| The test of a damaged index | Stricter: it damages both tables |
| `lantern stolen` replaces the manual's scripts | Yes for the served key, a shared key, a key that the site never took in, and the thief's account. No test here has two runs at once on a shared key any more, or `watch` marking both old entries as revoked |
| A held request gets yeses for one close more, and its rejection has four verdicts and not three | It follows the product: such a request now ends when a quorum has given it up. Three planted bugs moved with that rule |
| The tests of the listener's reserve and of the manual's limits | Both moved to `internal/limit` |

## Deleted known issues

| Row | Shown by |
|---|---|
| A late denial gives 404 | `TestADenialEndsOnlyTheSearchThatItAnswers` |
| A refused account finalizes with a new key | `TestARefusedAccountCannotFinalizeWithANewKey` |
| The proxy stops serving `cert.pem` | `TestAnOrdinaryCertificateInCertPEMIsStillServed` |
| `client.Wait` never ends | `TestWaitEndsIfTheCertificateExpiredUncollected` |
| Four acknowledged requests had no certificate | `TestAShortEntryThatIsBarredIsNotCalledWaiting`. They still get none, since their keys were listed, and are now told so |
| The simulator's seed 920060 | The change to its auditor, above, and no change to the product |

## The checker's own rules

This review's author changed three, so they have had no second reader. Each has tests on both sides of its new edge, and the older tests are unchanged.

| Rule | Now allows | Still fails |
|---|---|---|
| `P4/forgotten` | `expired` for an order that said `processing`, once its `lifetime` is over | Any sooner, or if it has an entry |
| `P4/no-reason` | An order's rejection without three noes, once the batch after its own has closed | Any sooner, if it has an entry, or with no sentence. A good site's still breaks `P4/good-rejected` |
| `P4/no-spare` | No second wait for an operator that has missed one of an order's names | An order of one name, exactly as before |
