# Which yeses a receipt may rest on

A door gave [the receipt](receipts-after-verdicts.md) on any five yeses that it had seen, and [a liar could keep its own out of the cut](../bugs/protocol/liar-takes-its-yes-back.md).

| Option | Judgement |
|---|---|
| Wait for seven yeses, or the outcome | With one operator down, every receipt comes an hour late |
| Report every fork | Earlier releases refuse such a report, and one liar could bring many times a lane's cap into a cut |
| Repeat others' yeses in one's own lane | It changes the tally, and multiplies the verdicts by seven |
| Stay on the first fork that is complete | A restart may read the parcels in another order, and so choose another fork |
| **Stay on the first child seen of each record, and count a yes once five heartbeats have named it** | Chosen |

## Why it holds

A heartbeat names tips that its sender has synced. An honest operator's tip of a peer's lane only ever moves to a child, so its later report leads to all that it has named.
Five that have named a record before the close, and the five of any cut, share an honest operator. The tally takes the union of forks, and yes beats no.
The door also checks that the cut reads that lane, that the author's keys count then, and that the yes will be young enough. Seven yeses at first waited for no heartbeat, which [left a gap](../bugs/protocol/receipts-that-liars-still-break.md).

Messages and the tally are as they were. Operators on earlier releases still move to the longest fork, so the promise needs all to upgrade. In its own lane an operator keeps the longest chain, on which it wrote last.

## Cost

- A receipt waits for a round of heartbeats: up to half a second and a trip. That goes for ACME's finalize and revocation too, and may cost a native owner a second call.
- An operator that loses its disk may fork by accident. A peer that has seen the dead end stays there for that batch. So it [repeats its yeses in the next lane](../bugs/protocol/lost-disk-and-bare-quorum.md).
- Two bits for each request in each live lane.
