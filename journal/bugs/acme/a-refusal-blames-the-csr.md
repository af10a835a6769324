# An operator's refusal blames the CSR

**Found by** reading.

**Cause.** A finalize gave every no of the rules the type `badCSR`. The rules now include an operator's refusals, so an order that was open when its name was listed was told that its CSR was bad.

**Fix.** It gets `rejectedIdentifier`, as a new order does.

**Test.** `TestARefusalAtFinalizeDoesNotBlameTheCSR`.
