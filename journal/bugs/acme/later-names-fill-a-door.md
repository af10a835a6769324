# Orders' later names filled a door's challenges in flight

**Found by** a review of shared resources, and staged in a test: after 656 turns, orders of 100 silent names had 65,536 challenges in flight, and another owner's was not tried.

**Cause.** An order stands in line once. Its other names then skipped the line whenever their owner chose, so turns could be saved up and spent together.

**Fix.** They skip it only while the door has under half of its challenges in flight. Past that, the order stands in line again.

**Test.** `TestLaterNamesLeaveRoomForOthersChallenges`. **Cost.** During such a flood, a client that takes its names one by one waits in line for each.

**Not taken.** A share for each address: a hundred addresses would leave each too little for a large host's renewals.
