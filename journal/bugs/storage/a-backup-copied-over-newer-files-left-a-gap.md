# A backup that was copied over newer files left a gap

**Found by** [a review](../../reviews/review-of-restored-doors.md), on real processes. An owner deactivated three authorizations. The operator stopped, and copied a backup into its directory without emptying it, as `tar -x` and `cp -a` do.
The authorizations were then `valid`, and the order got a certificate. In `dae14858` the peers' reminders had hidden this.

**Cause.** The backup's manifest and log overwrote their later selves, and the logs that Pebble had begun since stayed. Pebble replayed them all, and does not check that they join.
So the store had the backup's orders beside the newest commit number, and its door took it for current. It needs a new log since the backup, about a megabyte of orders, and no restart between. The table of endings is in the same kind of store.

**Fix.** Each commit sets a key of its own and deletes the last one's, so a gap changes the count of those keys. A store with a gap is damaged, and nothing of it is salvaged.
The door then finds its disk empty and forgets its orders, the endings are copied again, and `lantern doctor` names the cause. That adds about 27 bytes to a commit. The runbook now says to empty the directory first.

| Not chosen | Why |
|---|---|
| Only the runbook's step | A slip would still give a wrong answer |
| Chain only the commit numbers | The endings have none, and changes to orders would still lack their first versions |
| Compare the sequence numbers in Pebble's logs | It reads each log twice, and misses a backup whose log was empty |

**Test.** `TestABackupThatIsCopiedOverLaterFilesLeavesNoGap`.
