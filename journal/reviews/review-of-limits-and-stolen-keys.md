# Review of the door's limits, and of stolen keys

Read at 81b42321, and not run: customers and their bindings, the limits, the reload, the answer that goes ahead of a close, overdue orders, a door's account of its payers, the room for keys, and the main file of `lantern stolen`.
No wrong answer or loss of data was found.

| Finding | Now |
|---|---|
| `lantern stolen` replaces a site's account key, but a `dns-persist-01` record still names the old one. The thief can go on getting certificates, the site cannot, and nothing said so | It is among the command's notes. `TestAPersistentRecordIsBeyondTheReachOfARecovery` |
| A new key for a customer leaves the accounts that a leaked one has bound | The manual says to change the name too |
| An order that falls due just while its turn is being claimed, and is then put back, is never let in as overdue | Left. It keeps its place at the front |
| A refund to a payer that the door has meanwhile forgotten leaves it that much credit for the batch | Left. It needs 131,072 payers, and is the size of one request |

Seven doors' bursts of keys and their entries take 5.2 MiB, of the 32 that a list may have.
