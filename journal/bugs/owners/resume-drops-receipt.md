# After an amendment, a resumed request lost its certificate

**Found by** an independent test of the owner's tools. A receipt that a newcomer had signed was dropped, and the request was then too old. `--operator` refused the newcomer too.

**Cause.** Both were checked against the policy file alone.

**Fix.** The receipt was verified before it was stored, so it is not checked again. An unknown `--operator` makes the client fetch amendments. So does a notice that too few founders answer.

**Test.** `TestWhatIsResumed`, and `TestANoticeIsAskedOfNewcomers` in package `client`.

**Cost.** None.
