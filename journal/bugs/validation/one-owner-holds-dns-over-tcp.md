# One owner could hold every connection for DNS over TCP

**Found by** a review of shared resources, and staged in a test: with 1,024 lookups hanging, a good name's truncated answer was never fetched. It was told that TCP had failed.

**Cause.** Any lookup could keep one of the 256 connections until its deadline, and waiting for one counted against the name.

**Fix.** Half of them are for tries of 250 ms, in which an answer comes from the resolver's cache. A lookup that had under half its time for want of a connection blames nobody.

**Test.** `TestNamesThatHangOverTCPLeaveRoomForOthers`. **Cost.** 128 lookups can wait in full, in place of 256. Over 500 hanging lookups a second still delay others.

**Not taken.** A share for each domain: one owner can have many.
