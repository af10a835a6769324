# `watch --follow` stopped looking for minutes

**Found by** a model-run test of mirrors and readers. It slept for a minute after each close. With skipped batches and one hung source, it saw no new entry for over two.

**Cause.** The pause that grows while a window is late also held for the open batch. Skipped batches were tried before the open one, for up to a quarter of a period.

**Fix.** The pause is at most 10 s while the open batch is read. Skipped batches are tried beside the search. A source that says "pruned" is no longer ranked with one that hangs.

**Tests.** `TestAWatchThatFollowsKeepsLooking`.

**Cost.** In an outage a watch asks six times as often.

**Limit.** A watch whose own place has expired still waits for that batch first, for up to an hour if a source is silent. It warns meanwhile.
