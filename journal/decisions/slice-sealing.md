# When a door seals

**Problem.** An entry is complete only when five of its own validators sign. The plan sealed a parcel "shortly after every request has five yeses". Two liars near
the door endorse at once and sign nothing, so they were among the first five of every parcel. Each first entry was short, and each owner waited for a second.

## Options

Simulated seconds from finalize to certificate, as median and p99, on the links of `acme-hour` ([slices.md](slices.md) has the command).

| Rule for sealing before all have answered | All well | Two near liars |
|---|---|---|
| A tenth of a tick after five yeses: the plan | 1.60, 2.42 | 6.38, 9.54 |
| The same, and no sooner than half a tick after the parcel left | 1.39, 1.98 | 1.68, 3.60 |
| The same as the plan, but only by the yeses of operators that sign and have left no entry short for ten minutes | 1.60, 2.41 | 1.65, 5.71 |
| **Both** | 1.39, 1.98 | 1.64, 3.37 |

The first row has the earlier [timeouts](slice-timing.md), which touch only the liars' p99.

Waiting made the healthy case faster, which was not expected. A seal that lacks a reachable operator is listed only half a tick later, so sealing early had saved
0.1 s and cost 0.5. Half a tick alone fails once honest answers take longer, as on slow disks. Doubt alone has to learn from the first short entries. So both stay.

Never sealing early was not built. It is simpler, but one operator that sends pulses and no answers would then add the whole wait, a second, to every certificate.

## Packing again

- **A repack is never sealed early.** A liar can give a yes that the door counts and the slice does not, by naming a slice a little ahead. If it also answers fast, each
  early seal falls short in the same way, for ever. `TestARepackWaitsForSlowOperators` plays that.
- **A second entry must do without those who left the first short.** The plan asked only that another operator had passed it. But a door gets three entries for a request,
  and two liars can use them up: four honest operators with one liar, with the other, and with both. So a parcel of repeats that gains nothing is not sealed.
  One that signs the newest head is no longer counted as missing, and a repack waits only half a tick for those who are ([simulating-slices.md](simulating-slices.md)).
- **Any other parcel with five endorsements is sealed, even if no request has five yeses.** That settles it, and frees the door's budget at its peers.
- **A parcel with no answer is sent again every 2 s,** and its endorser repeats the reply. The first version left loss to the repack. With a bare quorum one lost message then cost
  four times the doubled wait, which was up to two minutes, and a whole batch where `instant` is false.
- **No wait is longer than a quarter of the period.** At a period of 2 s, a wait of 5 s would never end before the close that voids the parcel.
- **An order is not stamped with a batch that is long overdue.** After an outage both of its batches would close at once, and it would be invalid without having had a chance.
