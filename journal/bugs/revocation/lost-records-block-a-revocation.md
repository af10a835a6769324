# Nobody could revoke a certificate whose record three or four operators had lost

**Found by** reading the judge while porting it to slices.

**Cause.** An operator with the outcome list refused a revocation that named no origin. One without it waited for ever on a revocation that named one. Neither kind had a quorum.

**Fix.** Each goes by what it has, and refuses only an origin that it knows to be wrong.

**Test.** `TestTheKeyRevokesWhetherOrNotAnOperatorHasTheRecord`. The planted bug `origin-must-be-named` puts the first half back.

**Cost.** None. The account alone still needs five operators that have the record.
