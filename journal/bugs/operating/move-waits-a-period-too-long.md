# "Move an operator" shut the mover's door for a period, and then cut it off

**Found by** an independent test of the fix for [rotation-destroys-needed-keys](rotation-destroys-needed-keys.md). certbot got "Connection refused" for all of the amendment's first batch, and a peer that restarted after it never reached the mover.

**Cause.** That fix made `status` show an amendment for one more period. The runbook waited on that line, while the ACME directory and the peers go by the window before.

**Fix.** The runbook names that window, and has the new URL forward to the old machine until the move.

**Test.** `TestAPeerIsReachedBeforeAndAfterItsMove` covers the time that the runbook now uses. **Cost.** The mover needs a proxy at the new URL for ten minutes.
