# Damage to an observations file that ends with a zero passed for a power cut

**Found by** an independent test of the fix for wrong lengths, on real processes. All 77 flips in such a file's last frame were silent, and none of 76 in another.

**Cause.** A power cut can leave zeros in place of a file's end. One checksum in 256 ends with a zero too, and any failure was then excused.

**Tried.** Wanting four zeros fails `TestOnlyATornEndIsNoDamage`, which has a power cut zero the last one to three bytes.

**Fix.** A power cut that leaves any of a checksum leaves all that it covers, so the reader compares the bytes before the zeros with the frame's true checksum.
That alone missed a flip that makes a block four bytes longer, so that it ends with the file's zero. The search for a wrong length, which a cut file already gets, finds that.

**Test.** `TestAFinalZeroHidesNoDamage` flips each bit of such a frame, and cuts the power at each byte. It fails without either half of the fix.

**Cost.** A frame that fails before zeros is decoded again. `xxhash`, which was linked already, is now imported directly.

**What is left.** Damage that only turns a file's last bytes to zero leaves the very bytes that a power cut does, and reads as one. For evidence, [marks](damage-passes-for-a-torn-end.md) have since cured that.
