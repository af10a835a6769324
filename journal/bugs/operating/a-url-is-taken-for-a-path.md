# `export --out s3://bucket/x` claimed success

**Seen.** It made a local folder named `s3:`, and said that the bucket held the log. Every other flag that makes a directory did the same.

**Fix.** Each flag whose help calls its value a file or a directory refuses one that starts like a URL, in one place for all commands. `./s3://x` still names that folder.

**Test.** `TestAURLIsNotTakenForAPath`, which failed.

**Siblings.** [A later review](../../reviews/review-of-the-readers-fixes.md#found) found the same in settings files, which now refuse a URL too.
