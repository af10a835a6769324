# The second checker excused an order for want of passers

**Found by** a model's audit of tests that had been made easier.

**Cause.** `order/issued-everywhere` let an order wait if under five operators that were still up had seen its response. That hid every order whose door had stopped looking for passers.

**Fix.** It may wait only if under five honest operators are up that do not refuse its name. No certificate is then possible.

**What failed.** With no excuse at all, `heirs` at seed 1 broke the rule in 35 of 4,144 answers. One operator refused those names, one never signed, and one was dead. With the new rule it passes, and so does `disks`, in 2,022.

**Cost.** None.
