# A lying door hands a stock client a certificate that does not verify (a limit)

**Found by** a scenario with a liar: 10 of 840.

**No fix is possible.** A stock client speaks to one door, and stores what that sends with no check against the policy. The door need not involve any other operator: it can show every challenge as valid and send any bytes.
So nothing that the six others do can change what the client stores. The check has to be on the owner's machine, and `lantern install` is that check.

**Tried again,** with the operators' protocol free to change. Slices let an honest door hand out only complete entries, and do nothing about a door that asks nobody. It is now a limit of the threat model.

**Test.** `TestALyingDoorCanHandOutACertificateThatDoesNotVerify`.
