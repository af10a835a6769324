# Two late operators and one empty disk got good receipts rejected

**Found by** a model-run test of upgrades. A stolen key's certificate stayed valid.

**Cause.** After the grace, an operator disowned a request that only two peers had listed, though two more had not answered. The holders then found it hopeless.

**Fix.** A request may yet be adopted while its known holders, itself included, and the members not yet heard are over two. That count only falls while an operator runs, so the guard against adopting what it had disowned is deleted. That guard did not hold across a restart either.

**Tests.** `TestAReceiptWaitsForALateHolderBesideAnEmptyDisk`.

**Cost.** While two operators stay away, a request that one peer lists gets `tryLater`, and not `unknownRequest`.

**A test that was wrong.** `TestARequestSentInThePauseDoesNotWaitForItsHolders` wanted the holder to give up in a state that the others cannot tell from this one. It now wants the request kept, and endorsed once the late holder has come.

**A mistake on the way.** The first version left out the holders on the operator's own disk. A model-run test of the fix had a request rejected and then issued: `TestAHolderCountsItselfBeforeItDisownsARequest`.

**What is left.** By reading, a liar that lists a request only after its peers have restarted can still have one with no receipt rejected and then issued. Five must validate it all the same.
