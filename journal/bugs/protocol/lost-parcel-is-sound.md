# A parcel that the disk had lost counted as sound

**Found by** an independent reading of the core's fixes. It cannot happen while the write-ahead log keeps all that the pool does.

**Cause.** A parcel that could not be read had no bad proof, so it was sound. If it was wanted, it was read again without end.

**Fix.** It is unsound, and is not wanted.

**Test.** `TestAParcelThatTheDiskHasLostIsNotSound`.

**Cost.** None.
