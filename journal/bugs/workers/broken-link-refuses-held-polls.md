# After a worker's link broke, up to half of its held polls got 503

**Found by** an independent test of the doors: about 500 of 1,200 acknowledged orders, after one reset or a pause of 5 s.

**Cause.** The worker sent all its polls again at once. Each then cost the core five times what it had while parked, and the lost ones kept their memory for 30 s. The core refused the rest.

**Fix.** A lost call keeps only a kilobyte once its handler has answered. A call that finds no room is [offered again](workers-refuse-a-burst.md). That alone would not do, since a worker's patience is shorter than those 30 s.

**Tests.** `TestAsManyPollsAsMayBeParkedOutliveTheirLink`.

**Cost.** None.
