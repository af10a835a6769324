# After a start, an operator called included requests pending

**Found by** [the check of the promises](../../reviews/promises-checked-after-the-switch.md). Eight power cuts with slow syncs gave 48 such answers, at aa5f84d2 on four shared cores.

**Cause.** A status shows an entry of the open batch only with a head whose signatures the log has taken. A recovery can end before the first task that gives it those.
For that moment, every entry and revocation of the open batch looked like one whose slice was still being signed.

**Fix.** While the log is more than one signed slice behind the core, the answer is `tryLater`. The same run then gave no such answer in seven power cuts.

**Test.** `TestASignedEntryIsNotCalledUnsignedAfterAStart`.

**Cost.** An operator whose disk is two slices behind says `tryLater` for the newest entries, where it said `pending`.

**What is left.** If a power cut takes the last slice's signatures, that slice's own entries can be `pending` until they are gathered again.
