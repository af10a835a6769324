# A halt

CAs stop issuing while they look into an incident. Lantern's operators could only stop their processes, and three that did so also stopped revocation.

**One rule.** A halted operator withholds its endorsement from a request for a certificate that has no entry. No certificate exists without five endorsements, so that covers both APIs, checks from before the halt, and lying doors.
The no is not final, so nothing is rejected. Pulses carry the reason, and all the rest only tells owners why they wait.

| Option | Why not |
|---|---|
| Say `Unable` in pulses, and nothing new | It takes away the room that revocations by a challenge need, and three make every operator `isolated`, with health at 503 |
| Make `View.Closed` true | That also refuses revocations, key changes and downloads |
| Refuse passes too | Mending and revocation by authorizations need them. A challenge that three cannot answer may end `invalid`. A pass issues nothing, and doors do not count on a halted operator's |
| A halted door refuses its clients, or steps aside | One halt would stop those who know only that door. The other five endorse for it |
| A call to the admin listener | That has no password, and changes nothing. A file needs the operator's user, and works while it is stopped |
| A setting in the configuration file | A command would have to edit a file that people own |

**Left as it is.** A check from before the fix counts after the resume, until its order expires. Voiding those would make good orders `invalid`. The runbook says to wait that long, or to search again.
A lost disk loses the halt.

**Under load,** once, on two busy cores: 60 owners a second, three fifths by ACME. With two halted the rate stayed. The third halt took 0.33 s, 6 entries came after it, and then none in 24 s. A decision was enacted meanwhile.
All 3,600 owners got their certificates, and none of 2,169 orders became invalid. The command's time does not depend on the log's size.

**A wrong guess.** The reason was first any printable UTF-8. Clients replace all but ASCII, so `halt` would have waited in vain to see its own reason.
