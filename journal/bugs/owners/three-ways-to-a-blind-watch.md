# `watch` told its hook nothing after a wrong `--from`, a full disk or one damaged file

**Found by** a model-run test of the owner's tools, which had a stranger's certificate issued in each case.

| Trigger | Cause | Fix |
|---|---|---|
| `--from` beyond the log was refused, and a later `--follow` was silent, with healthy metrics | The state was saved before the place was checked. A watch that follows took such a place for the log's end | A first batch that is yet to open is not saved. A place beyond the log is a warning, and not level |
| The state's disk was full, and the watch exited before it searched | Any failed save ended it | It warns and goes on. The last save's error is still its exit status |
| One empty file in any site's `certs/` stopped every start | Any error in reading keys was fatal at the start, as [once before](damaged-note-stopped-a-watch.md) | A site's file that cannot be read is a warning. A directory that cannot be read is still refused |

A model-run test of the fix found that such a `--from` also had a new domain pass as searched. It now counts as none there: `TestAFirstBatchThatDoesNotExistPassesNoNewDomainOffAsSearched`.

A later save may now be the first to succeed. So a list of domains that has changed is removed before the place moves, and written after.

**Tests.** `TestAFirstBatchThatDoesNotExistIsNotKept`, `TestAWatchThatFollowsFromBeyondTheLogWarns`, `TestAStateThatCannotBeSavedKeepsNoSurpriseFromTheHook`, `TestADamagedFileOfASiteStopsNoWatch`.

**Cost.** The hook may hear again of what was not saved, and of an own certificate whose file is damaged.
