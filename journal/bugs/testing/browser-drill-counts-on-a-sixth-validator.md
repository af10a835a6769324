# The browser's drill counted on a sixth validator for every site

**Found by** two runs of CI on a busy machine. In `TestFromOrderToPage`, a healthy site got only five validators.

**Cause.** Once five have endorsed a parcel, its door waits for the rest until half a tick after the parcel left. A tick is a second, or a sixteenth of a shorter period.
The drill's period was 2 s, so the wait was 62 ms and not 500. An endorsement takes three syncs, which on a busy machine can take longer than that. No answer was wrong: the entry names the five who endorsed in time.

It was traced at dae14858, by printing each seal and each late reply. Seven operators shared two cores of a machine whose load was 28, for a minute at each period.

| Period | The door's wait | Entries with 7; 6; 5 validators | Late replies |
|---|---|---|---|
| 2 s | 62 ms | 669; 15; 4 | All were yeses, 66 to 115 ms after the parcel left |
| 16 s | 500 ms | 1,824; 0; 0 | None |

All seven had passed every order, and none said no. So the first guesses, a failed check or an operator that was behind, were wrong.

**Fix.** The drill runs at a period of 16 s, the shortest with the tick of a real consortium. It takes about a minute longer. For a while it ordered the site again up to five times, which is gone.
It still reads each certificate's validators, and wants exactly those that need the withheld signature.

A floor under the door's wait was not built. It would change nothing at periods of 16 s or more, and at shorter ones it would give a slow operator a large part of each batch.

**Cost.** None in the product.
