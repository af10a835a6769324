# A fork left an operator healthy

**Found by** a lead from an independent test of the operator's tools. It was confirmed in a unit test only.

**How it showed.** With a conflicting window in `log/forks/`, an operator's health named no problem, so `doctor` had none to pass on. The alert and a mirror's health did show it.

**Cause.** Health never read the store's count of forks. **Fix.** It is a problem, which makes the operator `impaired`.

**Test.** `TestAForkInTheLogIsAProblem`. **Cost.** None to issuance. The operator stays `impaired` until the files are moved away and it is restarted.
