# A flipped bit in an observations file could pass for a torn end

**Found by** reading, in an independent test of the operator's tools. In a file of three frames, 131 single flips hid observations, and `doctor` saw nothing.

**Cause.** Every unexpected end was taken for a crash. A length that is too great gives one, and so does a damaged block in the middle of the file.

**Fix.** The decoder must have reached the file's end. Even then the file is damaged if its last frame matches its checksum, as it is or with one bit of a header put right.

**Test.** `TestNoFlippedBitPassesForATornEnd` flips every bit.

**Cost.** A torn file's last frame is decoded up to 161 times. The format is the same.

**What failed.** Looking at lengths alone left 93 flips unseen, which were inside blocks.

**Several wrong bits.** The frame's own checksum can vouch for a length. The reader now tries each length after which the remaining blocks end exactly at the checksum, and hardly a wrong one does.
If the last frame is torn, it looks at the file before that frame in the same way, so a torn file is decoded twice. `TestNoWrongLengthPassesForATornEnd` shows both.

**Still open.** A frame with a wrong length and other damage too, or with zeros after it, matches no checksum, just as a torn one. Only a new format can tell them apart. `TestKnownBugAWrongLengthBesideOtherDamageLooksTorn` is expected to fail.
