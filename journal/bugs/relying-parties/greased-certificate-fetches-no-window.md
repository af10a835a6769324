# A compact certificate with an unknown signature made no verifier fetch its window

**Found by** reading format 3. The draft allows GREASE among a certificate's signatures, and they do not matter once the subtree is trusted. Lantern adds none.

**Cause.** Until the view had the window and five of the validators, any signature made it a standalone certificate, which failed as invalid. `NeedsView` said no, so a TLS client refused it until its next poll.

**Fix.** If its subtree is listed, a certificate that passes in neither form gets the compact form's error, which names the missing signers. Ahead of the view it stays invalid, but is worth a refresh
if a window could list its range. Junk gains nothing by that: a compact certificate of a future batch always asked for one.

Calling every range that does not start at 0 compact would be shorter, but misses a left subtree such as [0, 512), which comes whenever the log doubles.

**Test.** `TestAGreasedCompactCertificateIsWorthARefresh`.
