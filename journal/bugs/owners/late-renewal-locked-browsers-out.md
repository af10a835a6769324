# A late renewal replaced a working certificate with a form that no browser takes

**Found by** model-run tests with nginx. On a certificate's last day, or near a planned revocation, `server.pem` got the successor's standalone form at once.

**Cause.** `toServe` passed over whatever had under 25 hours left, however few could check the successor.

**Fix.** What is served stays while its successor has no compact form, and until eight hours before its end while that is under a day old. A stolen key still goes at once. If the end is nearer than that, `renew` waits for the close and looks again, since the timer might come too late. A model-run test of that change found that `request` and `install` did not, and they now do.

**Tests.** `TestALateRenewalLocksNoBrowserOut`.

**Cost.** Such a run takes up to a period longer. `renew` exits with 3 until `server.pem` has moved on, since what is served has under a day left.

The same test found a `--standalone` port held during that wait. It is now freed first: `TestSpellingsOfAnAddressShareItsServer`.
