# `verify` was silent about an overdue source

**Found by** stopping an export, and revoking a certificate afterwards. `verify` passed it, where `heads` and `watch` warned.

**Fix.** `verify` and `heads` share one check of the view's age, for a source, a state file and `--view` alike. It goes by `--at` if that is given.
It stays a warning: in an outage every source is overdue, and issued certificates are promised to stay valid.

**Test.** `TestVerifyWarnsOfAViewThatIsOverdue`.
