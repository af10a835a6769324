# Operators whose disks hung between slices were healthy

**Found by** a model-run check of clients' records. With three disks frozen nothing was issued, and all seven said `ok`.

**Cause.** Only the core's steps were timed, and no request got far enough to make it write.

**Fix.** Every 2 s an operator touches and syncs the folder of its write-ahead log. If that takes 10 s, its disk is `failing`, and its peers are told.

**Tests.** `TestADiskThatHangsIsFailingThoughTheCoreIsIdle`.

**Cost.** That sync. A folder that is mounted from another disk is not probed.
