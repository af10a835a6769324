# Long orders miss the close while one operator is down and one is slow

**Fixed** by [the switch to slices](../../decisions/the-switch.md): `TestASlowSixthCostsALongOrderLittle`. The rest is as it was written then.

**Found by** `acme-hour` at full size: of 250,000 good owners, 112 were still at a challenge and 197 still `processing` when the run ended, four minutes after the close. That was put down to load.

**Cause.** It happens with little load too. At a twenty-fifth of the size, 7 of 10,000 missed the close, all with 10 or 30 names. Four minutes after it, 2 had no receipt yet and 5 were `processing`.
With one operator down, each name [waits for the sixth pass](../../decisions/acme-spare.md), which takes the slow operator 20 s, and lego and dehydrated take their names one by one.
That run went on for another period, and all 7 had their certificates from the next batch, in the time that their receipts promised. The full run's owners were not traced one by one.

**Not changed.** To share out the time to the next close would bring these orders in an hour sooner, with five passers. One more failure would then [strand a certificate](receipt-with-too-few-yeses.md) that has its receipt.
So `acme-hour` cannot meet its bounds `on_time` and `failed` while the door waits for a spare. A test showed that.

The same run refused 56 good owners at `newAccount`, at all six doors and mostly within one half minute, while other work shared its three cores. The cause was not established.
