# The balancer ran out of ports

**Found by** an independent test of stock clients behind HAProxy, on a model at 1 to 100: 357 waiting certbots, and 282 local ports for Linux's 28,232.

**How it showed.** One of two workers was stopped. Exactly 282 certbots survived, and 75 got HAProxy's 503 after their receipts.

**Cause.** Each waiting client keeps a connection from the balancer to its worker. A worker holds about 50,000, so the balancer's ports ran out first, and no document said to add any.

**Fix.** The steps for a balancer widen the range to 55,536. With 555 ports, the model lost none of 357.

**Test.** None in the project: the range is the kernel's, on a machine that runs no part of Lantern. A balancer that keeps the default still has the fault.

**Not taken.** A range of source ports in the HAProxy file. HAProxy would then bind ports that the kernel has not set aside, including those that other programs mean to listen on.
