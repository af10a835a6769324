# A flipped bit in an observations file could pass for a torn end

**Found by** reading, in an independent test of the operator's tools. In a file of three frames, 131 single flips hid observations, and `doctor` saw nothing.

**Cause.** Every unexpected end was taken for a crash. A length that is too great gives one, and so does a damaged block in the middle of the file.

**Fix.** The decoder must have reached the file's end. Even then the file is damaged if its last frame matches its checksum, as it is or with one bit of a header put right.

**Test.** `TestNoFlippedBitPassesForATornEnd` flips every bit.

**Cost.** A torn file's last frame is decoded up to 161 times. The format is the same, so a length with several wrong bits still looks torn if it is in the last frame, or the file is torn too.

**What failed.** Looking at lengths alone left 93 flips unseen, which were inside blocks.

**Still open.** `TestKnownBugALengthWithTwoWrongBitsLooksTorn` is expected to fail. A sure cure needs a checksum of each length, which is a new format. None was tried.
