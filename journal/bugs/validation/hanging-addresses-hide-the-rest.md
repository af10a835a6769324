# Three addresses that hung used up the visit

**Found by** an independent test of validation. Six of eight addresses connected and said nothing. The two good ones were dialed only after the deadline, and noted as timed out.

**Cause.** A connection kept its place, of three, until the deadline.

**Fix.** While other addresses wait, the third place is given up after at most 4 s. No address is started after the deadline.

**Test.** `TestAddressesThatHangHideNoOther`. **Cost.** A slow address in the third place is cut off. Later attempts put it first.

**Not taken.** Rotating by three: an ACME challenge's two attempts would still reach only six.
