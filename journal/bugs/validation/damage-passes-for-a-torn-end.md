# A flipped bit in an observations file could pass for a torn end

**Found by** reading, in an independent test of the operator's tools. In a file of three frames, 131 single flips hid observations, and `doctor` saw nothing.

**Cause.** Every unexpected end was taken for a crash. A length that is too great gives one, and so does a damaged block in the middle of the file.

**Fix.** The decoder must have reached the file's end. Even then the file is damaged if its last frame matches its checksum, as it is or with one bit of a header put right.

**Test.** `TestNoFlippedBitPassesForATornEnd` flips every bit.

**Cost.** A torn file's last frame is decoded up to 161 times. The format is the same.

**What failed.** Looking at lengths alone left 93 flips unseen, which were inside blocks.

**Several wrong bits.** The frame's own checksum can vouch for a length. The reader now tries each length after which the remaining blocks end exactly at the checksum, and hardly a wrong one does.
If the last frame is torn, it looks at the file before that frame in the same way, so a torn file is decoded twice. `TestNoWrongLengthPassesForATornEnd` shows both.

**What the old format could not tell.** A frame with a wrong length and other damage too, or with zeros after it, matches no checksum, just as a torn one. A file that was cut short, or whose end was zeroed, passed too, and an empty one was pruned.

**Second fix.** A file now begins with the write-ahead log's two marks of the synced length, in a frame that `zstdcat` skips. Any fault before the mark is damage, and what follows it is read as before.
A file of evidence gets its name only once it is synced, so its header is never torn. A mark has no sync of its own, so a start marks the one frame whose mark a power cut can have taken.
Notes are not synced: their mark counts only if the file reaches it, and has no zero there. Files of the first format are read as they were, until they expire.

| Not taken | Why |
|---|---|
| A checksummed length before each frame | It shows a wrong length, and not a cut or zeroed end, which is the likelier damage |
| A second sync, for the mark | Each yes would wait twice as long for the disk |
| Converting old files | It copies gigabytes at an upgrade, and cannot know what they had |

**Tests.** `TestAWrongLengthBesideOtherDamageIsSeen` and `TestEvidenceThatIsCutOrZeroedIsDamaged` failed before. `TestAPowerCutDamagesNoEvidence` tears each byte. **Cost.** 32 bytes a file, and a write of 12 for each sync.
