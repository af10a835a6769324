# A door that upgraded early gave an acknowledged order's poll 503

**Found by** a model-run test of stock clients. uacme waited for the close at an operator that was upgraded a minute before the rest. Its poll got 503 after 20 s, and it exited.

**Cause.** No ACME server ran until slices began. Opening the orders converts them, which would bar the way back to the earlier release.

**Fix.** `acme.Anteroom` reads the earlier release's orders where they lie. A poll that has waited its 20 s gets `processing`, if the order is finalized, its own key has signed, and its batch was unpublished when the process started. It also gives nonces, which the server then takes over.

**Test.** `TestAPollIsAnsweredBeforeSlicesBegin` failed, and the finder's script passes. Polls were also answered on the data of all four earlier releases, and two of them were then gone back to.

**Cost.** An index of those orders in memory, from the first such poll until slices begin. An old disk says `processing` of an order that has ended.

**Left.** An order from a batch that is published may have been called `valid`, and a changed account key cannot be looked up. Those polls still get 503 until slices begin, as certificates do: `TestKnownBugAnOrderOfAPublishedBatchIsRefusedUntilSlicesBegin`.

**An ended key** could read its order here. Each such poll now looks the key up in the earlier release's accounts, read-only, and gets 503 if it has ended: `TestAnEndedKeyReadsNoOrderBeforeSlicesBegin`.
An ending that this door missed, or that the others confirm after it has upgraded, is on no disk or link that it can read. Only 503 for every poll would cover that, which is the bug above.
