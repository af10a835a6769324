# A waiting next.key undid the permissions that let a server in

**Found by** an independent test of the owner's tools. After `chgrp` and `chmod g+r` during a renewal, later files had mode 600.

**Cause.** `next.key` was renamed over `key.pem` with the permissions that it was made with.

**Fix.** The new `key.pem` is written with those that the old one has at that moment.

**Test.** `TestTheKeyChanges`.

**Cost.** None.
