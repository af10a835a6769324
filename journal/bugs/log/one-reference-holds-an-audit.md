# One dripping reference held `audit` for 10 minutes

**Found by** reading, in an independent test of the operator's tools.

**Cause.** The survey waited for every view that kept arriving at 10 kB/s. The same patience applied to each window that a reference was asked to show.

**Fix.** Once all but f references have answered, and more than f, the rest get three timeouts. A window is small, and gets one.

**Test.** `TestOneDrippingReferenceHoldsNoAuditUp`.

**Cost.** Up to f slow references go uncompared. One that is itself being audited still has its 10 minutes, since its verdict depends on them.
