# A leaver never signed the windows that it missed

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** An operator was down from before its last close until the first batch without it was published. Receipted entries that had it among exactly five validators never verified, the ACME order stayed `processing`, and `amend retired` passed.

**Cause.** `signMissedNow` signed only once the node had recovered. That needs peers, and they had dropped the leaver. Nor did anyone read its log any more.

**Fix.** Once its log has a window without it, a leaver signs the live windows of its tenure that are tied to that one by hashes. It refuses any that contradicts its node's last decision. It serves windows by number though it never recovers. The others ask its URL for the windows that lack its signature, and take only a good signature on the window that they hold. That runs apart from the log's sources and from the node, so a removed liar delays neither. `amend retired` no longer excuses a leaver.

**Tests.** `TestWindowsMissedByALeaverAreSigned`, `TestALeaverSignsNothingAgainstItsDecision`, `TestOnlyASignatureOnTheHeldWindowIsTakenFromALeaver`, `TestOldKeysAreKeptUntilTheyHaveSignedWhatTheyMissed`.

**Cost.** While a live window lacks a leaver's signature, each operator calls its URL every 10 s, for up to 14 days. `amend retired` fails for as long if the leaver never returns, or no other operator is upgraded.
