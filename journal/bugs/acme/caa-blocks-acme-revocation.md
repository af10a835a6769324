# Through ACME, an owner whose CAA forbids this CA could not revoke by control of the names

**Found by** an independent test of the log.

**Cause.** CAA ended an attempt before the challenge was read, so the authorization was invalid and showed no control.

**Fix.** After a no for CAA, the runner has the validator try the challenge once more, without CAA. The result stays a no with no pass, so no release can take it for a yes. If the response was right, the no's detail
begins with fixed words, and five such noes count as a valid authorization does, to revoke.

| Cure | |
|---|---|
| Pass the challenge, and leave CAA to the verdict | An operator that goes back a release takes the stored pass for a yes, with no CAA check |
| A profile whose orders skip CAA and cannot be finalized | certbot 2.1 and lego 4.9 cannot ask for a profile |
| Look once, for 5 s, and note the control only at each operator | Built in ddd8ca75, and undone for the three faults below |
| A field in the answer, and a part in the stored order | A new stored form, and a message that makes an earlier door drop its whole packet, to say what the detail can say to the owner too |
| **Say it in the no** | Chosen. It is matched as text, which is its weakness: a site's own text must never come first in a detail |

| Fault of the first try | Now |
|---|---|
| An `invalid` authorization could not be given up, so its account could revoke until it expired | One that shows control can be deactivated |
| The door guessed who had seen the response, so a later order could hide the one that showed it | Each no says so, and the door counts them |
| Every forbidden name took a visit from all seven | While the operators are busy, the others follow the scouts only if the response is right |

**Tests.** `TestCAADoesNotKeepANamesOwnerFromRevoking`, `TestValidAuthorizationsShowControl`, and with certbot `TestCertbotRevokes/forbidden`.

**Cost.** An ACME order that CAA forbids takes as many visits as any other, where it took none. If its response is wrong too, it hears of CAA only when that check has failed. lego gives up every authorization that has failed, so its users still need `lantern revoke`.

**Tried for lego.** We showed such an authorization as `valid`, and gave the CAA problem at finalize. A client with lego's habit could then revoke. But real certbot with `--allow-subset-of-names` got no certificate for its other name, which it gets today, and could not print the reason.
That was undone: `TestKnownBugLegoCannotRevokeWhatCAAForbidsItToOrder`.
