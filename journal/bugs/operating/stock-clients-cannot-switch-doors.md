# certbot, lego and dehydrated could not follow the manual to another operator

**Found by** an independent test of ACME clients. With their door gone, they registered new accounts or gave up, and could not revoke.

**Cause.** They keep an account for each server's URL. The server was right, and the manual did not say so.

**Fix.** The manual says which folder to copy. The finder's script passes with that step.

**Test.** None in the project: only words changed. **Cost.** None.
