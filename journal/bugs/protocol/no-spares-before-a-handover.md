# With `instant = false`, an order in a handover's last batch was lost with one validator

**Found by** a model-run test of the core. All seven passed an order, five validated it, and one of those died. After the close two passers had left, and it stayed `processing`. A native request in the last batch of its lifetime was lost in the same way.

**Cause.** A door mended an entry before the close only in the batch after an order's stamp. Those two closes are as final.

**Fix.** It also does so, and seeks spare validators, in the last batch of a lifetime and in the last before an operator leaves.

**Test.** `TestWithoutInstantARequestIsMendedBeforeTheCloseThatEndsItsChances`.

**Cost.** In such a batch, a request that a restarting operator passed and did not validate gets a second entry.
