# An included request was called too old

**Found by** `starved-burst`: one run had 1,263 entries, and only 152 owners with a certificate. The lab counted 880 as expired after their turn.

**Cause.** A door refused a submission for its age before it looked at the log. An owner whose calls had been slow was told to make a new request, though the old one had its certificate.
`Obtain` went on to ask for the status, but `Submit` did not. A client also gave up on three such answers while another door was still finishing the request.

**Fix.** A request that is too old to submit gets its status, if it is in the log or pending. A client does not give it up while a door's last word is `pending`, until its lifetime is over.

The next run had 1,125 entries and 1,057 certificates, and none expired after its turn.

**Tests.** `TestARequestThatIsTooOldStillGetsItsCertificate`, `TestARequestIsNotTooOldWhileADoorIsFinishingIt`.
