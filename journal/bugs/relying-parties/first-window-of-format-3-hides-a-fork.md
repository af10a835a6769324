# Two windows agreed, where a window and its slice conflicted

**Found by** reading `Window.Extends` against the list of conflicts. If the first batch of format 3 has only its closing slice, that names the last old window twice: as the window before, and as the head before.
Only the first was compared. So five operators could sign a slice 1 that follows another window, and a verifier kept no evidence, although a reader of the slice did.

**Fix.** A window of format 3 is compared as a slice with a window of any format, by the one function that does that.

**Test.** `TestAWindowThatIsSlice1FollowsTheLastWindow`.
