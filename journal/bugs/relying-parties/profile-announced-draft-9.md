# At draft 9, the proxy locked Chromium out

**Found by** a model-run test of the owner's manual. The site had a good ordinary certificate.

**Cause.** The profile had Chromium announce batches whose certificates it cannot read.

**Fix.** Its landmarks end with the last batch of draft 5.

**Tests.** `TestAProfileAnnouncesNoBatchOfDraft9`.

**Cost.** A later Chromium that reads draft 9 needs this changed.

**Left.** A landmark stands for the batches before it, so after an amendment back to draft 5 those of draft 9 are announced until they expire. `Updater.TrustAnchors` is for any TLS library, and still announces draft 9, which `crypto/tls` cannot parse.
