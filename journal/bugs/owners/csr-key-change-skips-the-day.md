# A CSR for a new key replaces the working certificate at once

**Fixed** [later](csr-for-a-new-key.md): `TestACSRForANewKeySkipsNoDay`. The rest is as it was written then.

**Found by** an independent test of the owner's tools. `server.pem` got a certificate that was seconds old, which Chromium refuses until it hears of the batch. A test showed that.

**Cause.** With `--csr`, the owner gives the server its key. Lantern cannot see which key that is, and takes it to be the newest.

**Tried, and undone.** Keeping the old certificate for the day is one line in `usable`, and passes the test above. An owner who changes the server's key with the CSR then has a pair that does not load, which
`TestServesNothingWithoutItsKey` shows. Both owners give the same command in the same directory, so no rule suits both.

| Option | Why not |
|---|---|
| Keep the old certificate for the day | An owner who changes the server's key with the CSR has a pair that does not match, at once. One who does not has it a day later, from a timer, with nobody watching |
| Refuse a CSR for another key | It is how such an owner replaces a stolen key, and scripts of earlier releases do it weekly |
| A setting that says which key the server has | It would work, and is a new feature |

The owner can request the new key into a second directory, and move the server to it a day later.
