# `lantern request` waited for a window that did not exist

**Found by** a new test with two silent operators, on a simulated clock. In a log's first batch a request took 16.5 to 21 s and warned that it could not tell what was revoked. In later batches it took up to 4.75 s.

**Cause.** After each certificate the command fetched the newest window and the notice of early renewal. Before the first close no source has a window, so it waited out the silent ones.

**Fix.** A certificate that has just been issued in the open batch needs neither, since no window can name it. In batch 0, three operators that have no window are an answer. A request now takes at most 4 s there.

**Test.** `TestASlicesCertificate`, "takes three seconds with two operators silent".
