# An operator of `e9294e5` never gets a flooded batch's outcomes

**Gone.** Since [the switch to slices](../../decisions/the-switch.md), that release no longer runs beside a newer one. The rest is as it was written then.

**Found by** a review, and shown by an independent test of upgrades.

**How it showed.** An operator came back on `e9294e5` after a batch with 27 MB of failed requests. It lacked that list for good, and its health was 200.

**Cause.** Later releases leave failed requests out of a flooded list, and that release refuses a page which lacks one.

**Why it stays.** Its peers do not have the requests, and keeping them would let junk fill the disks. An upgraded operator gets the list.
The alert `LanternOutcomesIncomplete` fires after two hours, and says to upgrade.

**Why there is no cure.** That release checks each page against the signed window, and each line against its request. So it needs every byte that liars put in the batch, up to a gigabyte a lane, and no change here alters what it checks.

**Test.** One showed it.
