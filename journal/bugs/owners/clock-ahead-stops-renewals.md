# One run with the clock ahead stopped a site's renewals

**Found by** an independent test of the owner's tools. It left a request for a batch a year away. With the clock right again, every run resumed that request until the site expired.

**Cause.** Any unfinished request for the same names and key was resumed.

**Fix.** One that is dated ahead and has no receipt is replaced. A sibling: such a run deleted certificates that it took for expired, so only a window says that one is.

**Test.** `TestWhatIsResumed`.

**Cost.** A host that reaches no operator keeps expired certificates until it does.
