# Review of the rations

A reading of [rations](../decisions/rations.md) and the changes beside it, by a model that wrote none of them. The question was whether a ration can refuse honest work.
The first six faults are shown by unit tests, and were not staged on real processes.

## Found and fixed

| Fault | Seen | Now |
|---|---|---|
| The operators' decision paid from its sender's allowance | The largest was refused from its 96th part, with the door's share whole. A door whose share was spent took none of it | The first copy of each part in a batch passes. Approvals do not sign the batch, so a part is known by its list, and later copies pay |
| What a short disk had no room for counted as a liar's debt | With 1 GB spare, a door at 88 MB a batch could not revoke there from batch 201 | Debt is only what passes the full steady rate |
| A parcel is held whole, and listed keys travelled with other revocations | A door that restarts forgets its keys, and the operators do not. One key then stopped the parcel, with any decision in it | Keys and decisions have parcels of their own |
| Shares are renewed up to a second after a close, and then must reach the door | A client that came back at the close was told to wait another hour | In a batch's first 5 s it is asked back at their end |
| A disk that could not be measured had nothing spare | No door had a share, and health had no fault | It has room until it has been measured |
| With the disks full one address could revoke 9,282 certificates, where it had been 40,000 | The test's bound had been lowered | A payer has a third of the reserve while half is left. A larger reserve would have given liars more of a full disk |

## Two drills that failed now and then

**`TestFloodOfStatusCallsShutsNobodyOut`** failed 6 of 6 times with everything on one core. The wrong guess was the test's own process, which runs the flood too.
With a flood that decoded nothing, its timers were at most 37 ms late, and 5 of 6 runs still failed. Nearly every call was refused for memory, but only after its 1,000 IDs were decoded,
so 800 runnable goroutines stood ahead of each step of a receipt. A call now pays first, and few decode at once. The unchanged drill then passed 10 of 10 on one core.
Under the harder flood the slowest receipt still took 0.6 to 1.2 s there, of the 2 s allowed.

**`TestACoreTellsOfItsWorkers`** passed 21 of 21 on a busy core: it loses its race when things are fast. The lab starts a test once each operator has recovered, and one is rightly `isolated`
until its peers' heartbeats say so too. `lantern status` straight after the first operator's health failed 13 of 40 times. The drill now waits for all four.

## What held, by reading

- A liar cannot spend an honest door's share. Only a parcel's own sender can ask for a hold, and two liars' holds charge `Nobody`.
- Two liars' heartbeats cannot move what a door has left, which is the third least of seven.
- A receipt has three honest holders, so its requests are validated whatever is left.
- A test disk with 100 MB spare gives a door 25 MB in its first batch, and a short period only renews shares sooner.
- A yes with no date is said as ancient, and an order names its request only with a receipt or a certificate.

## Left

- A revocation by a challenge needs room in the line, and a door whose share is spent has none until the close. Those by key or by account go on.
- After a restart, an entry that is still short of signers two batches on has no known holders. Validating it again is charged to `Nobody`, which has room for about 10,000.
- An operator that catches up with no restart charges the batches that it missed to the open one.
- A door of the earlier release mixes listed keys with other requests. Past 40 KiB of keys in a batch, new operators hold none of those parcels.
- One address may leave 48 GB a window of outcomes, log and evidence. The bound before was 38 GB of outcomes alone.
