# `doctor` told a leaver to destroy keys that certificates still needed

**Found by** an independent test of the operator's tools.

**How it showed.** A removed operator missed its last close, and started again while its URL was down. `amend retired` said to keep the keys, and `doctor` said to destroy them.
When `doctor` was obeyed, two requests with receipts never got their certificates.

**Cause.** `doctor` went by the count of windows alone. The fix that made `amend retired` wait for [a leaver's missed signatures](a-leaver-never-signs-what-it-missed.md) left it out.

**Fix.** `doctor` never says that keys may go. It points to `amend retired`, which is now the only command that does.

**Test.** `TestAHandoverEndsByTheLog`. **Cost.** None.
