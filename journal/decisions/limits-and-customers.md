# Limits as rows, customers, and one URL

**The problem.** The ACME limits were strings and constants in four files, and the manual listed five of nine. An override needed a restart, and named one account, which a provider must first have made.
A client that was given one operator's URL was lost with that operator.

## Rows

Each limit is a row ([now](one-limiter.md) in `internal/limit/rows.go`), and all are charged through one table. `TestTheManualHasEveryLimit` fails with the table's text when the manual differs.

Four ledgers charge an order's bytes. Could the rows replace them?

| Ledger | Judgement |
|---|---|
| Each operator's, of each door | It bounds a liar, who keeps no other |
| A door's, of each payer, and of all that it has let in | Made one, `ration.Clients`, for both APIs. It shares out what is left of a disk. With a row's fixed rate, enough addresses would spend the share and shut everyone out |
| A door's credit for stored challenges, which raises a name's price | It looked redundant, since a door's share is under a period's credit. But it also pays for the text of failures, which a site chooses after the order is taken. Kept |

A large key used to be refused at its finalize if its payer's part was spent. It is now owed, and the payer's next orders wait. A payer can so pass its part by the keys of its open orders.

`ration.Clients` kept every payer of a batch, which by arithmetic is 100 MB in an hour of a mass reissue. Past 131,072 it now forgets those with up to twice the mean.
`TestTheDefaultsLetADoorReplaceEveryCertificateInADay` runs the shares through such a day, with 300 GB spare at its start. A door's budget for accounts allows about a million new ones an hour.

## Customers

A customer is an override with a name and a MAC key. A binding is a line in one file at the door.

| Option | Judgement |
|---|---|
| The binding in the account's shared record | Other operators cannot check it, and their limits are their own |
| The customer in the account's URL, with nothing stored | CAA records name that URL, and an account that exists could not be bound |
| **A local file** | If it is lost, accounts fall back on the usual limits until they bind again |

## Reloading

The operator reads its file each second, and takes it when two readings agree. A signal would need a second step, which is easily forgotten, and says nothing of a bad file either.

## One URL

Every operator already takes an account's URL from any other, so only the directory has to be found. `/acme/consortium` on a name with all operators' addresses gives that.

| Option | Judgement |
|---|---|
| A shared name in every URL | Nonces and open orders are one door's, and a client may reach another at any call |
| A central redirector | It is the single point of failure that seven operators are there to avoid |
| **Only the directory is shared** | A door that dies in the middle of a run still costs that run |

`TestADoorChangesItsLimitsRestartsAndDies` has certbot and lego do all three. A forwarder that tries two operators in turn stands for the DNS there.
