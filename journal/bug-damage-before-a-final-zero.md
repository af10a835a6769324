# Damage to an observations file that ends with a zero passes for a power cut (open)

**Found by** an independent test of the fix for wrong lengths, on real processes. All 77 flips in such a file's last frame were silent, and none of 76 in another.

**Cause.** A power cut can leave zeros in place of a file's end. One checksum in 256 ends with a zero too, and a failed checksum is then excused.

**Tried.** Wanting four zeros fails `TestOnlyATornEndIsNoDamage`, which has a power cut zero the last one to three bytes. To compare the rest of the checksum would tell the two apart, and was not built.

**Test.** `TestKnownBugDamageBeforeAFinalZeroLooksTorn` is expected to fail.
