# With `instant = false`, an outage across two closes left an order short

**Found by** a model-run check of clients' records. Five that had passed the order were up, but only four of its validators.

**Cause.** Only the close shows the entry short. The next batch is overdue too, closes empty, and was the last that the order's stamp allowed.

**Fix.** A stamp only says when an order with no entry has ended. So an endorser whose own log has an entry of the order takes a later stamp, and the door or an heir gives it one when the first has run out.
An order is then mended for all of its lifetime, as a native request is, with either value of `instant`. `apply` does not change: it never knew an order's first stamp. An earlier release says no to the new stamp, and applies the slice like the rest.

| Other option | Fault |
|---|---|
| Let `apply` take an entered order in any batch | Two releases would compute two heads |
| Take any stamp for an entered order. This was the first form | With an earlier one, a liar has the order's own door charged for repeats before the close |
| Seek spare validators in the first batch too | It enters again every order that an operator missed in a restart, and here the spare was down |

**Tests.** `TestAnOrderIsMendedAfterAnOutageAcrossTwoCloses` failed before, by the door and by an heir. The simulator's rule `entered` now holds for the whole lifetime. Its rules of one stamp hold for first entries.

**Cost.** Validators keep a short order's request, and try it, until its lifetime ends: one batch more at the default.

**An outage that outlasts the lifetime** stayed open while `apply` was frozen. It is fixed for outages of up to 7¾ hours: [an entered order is mended until it expires](../../decisions/mending-until-expiry.md).
