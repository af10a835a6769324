# A door on a slow link never got a large notice

**Found by** an independent test of [an earlier fix](restart-misses-a-notice.md), with a notice of 2.6 MB and 10 Mbit/s.

**Cause.** Each poll fetched it from six peers at once, under one limit of 10 s. Liars could also answer each poll with 4 MiB, and a door with a full disk fetched it every 2 s.

**Fix.** A poll takes 64 KiB, and says so. A peer with more counts as not having answered. Apart from the polls, such peers are asked one at a time, for a minute each, and then not for a minute.
The test's door has the notice after 5 s and 4 MB.

**Tests.** `TestALargeNoticeIsFetchedOnceAndLiarsSeldom`. `TestADoorIsUnsureWhileALatePeerMayBearANoticeOut` covers a guard that had no test.

**Cost.** Two liars can put a large notice off for five minutes, in which a door that lacks four other answers asks clients back soon. The largest notice needs about 0.5 Mbit/s.
An earlier release ignores the limit, and is cut off after 64 KiB and what is on its way.

**Not taken.** Making open answers wait their turn, since HTTP/2 goes on buffering them. Fetching within the poll, since a liar could then keep a door unsure.
