# With workers, a burst of finalize calls got 503

**Found by** an independent test of the doors: 223 and 621 of 2,400, where the same door without workers lost none.

**Cause.** A listener that is behind leaves clients in the kernel's queue. A core that was behind could only give an empty answer, which its worker made a 503.

**Fix.** The core says that it has no room, and the worker offers the call again after 50 ms to a second, for up to 28 s. The mark is a new field, since an empty answer also means a panic, with the nonce spent. A worker or core of an earlier release does as it did.

**Tests.** `TestEachWorkerHasItsOwnPartOfTheCoresMemory`.

**Cost.** Calls that wait are not served in turn, and cross the link more than once.
