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

**A resume voids earlier checks.** At first a check from before the fix counted after the resume, and the runbook said to stay halted for three hours or search again. No CA that halts over a faulty check expects that.
Each pass has a date already, so an operator now compares it with its last resume, which the audit trail has. Any five include one of three that halted, so each later certificate rests on a check from after a fix.

| Option | Why not |
|---|---|
| Check ACME orders again, as native requests are | The client has taken its response down, and would be told that its site had failed |
| A no that is not final | The order would hang until it expired, for an answer that is known at once |
| A new key for passes at each resume | It outlives a lost disk, but also voids the passes that mending and revocation need |

It costs the ACME orders that were under way at the third halt, whose stock clients have exited by then. After one or two halts the others' passes carry an order, unless another operator is out too.
A resume that is dated over a minute ahead is ignored, or one wrong clock would stop the operator. A lost disk loses the halt, and the time of the resume.

**Two checks still outlived a halt.** Both were first only written down.

| Gap | Cure | Rejected |
|---|---|---|
| Passes are dated in whole seconds, so one from earlier in the second of a resume counted | The halt lasts until the next whole second. `lantern resume` takes up to a second longer | To round the resume up and not wait would refuse an order that was checked just after it. Finer dates would change stored passes and the workers' reports |
| A halt that the trail could not take, and whose file was then deleted by hand, left no resume for the next start | It leaves `audit.jsonl.owed`, which needs no block, until its line is added | Memory alone misses a file that is deleted while the operator is stopped |

If neither the trail nor that empty file can be written, only `lantern resume` ends a halt safely.

**Under load,** once, on two busy cores: 60 owners a second, three fifths by ACME. With two halted the rate stayed. The third halt took 0.33 s, 6 entries came after it, and then none in 24 s. A decision was enacted meanwhile.
All 3,600 owners got their certificates, and none of 2,169 orders became invalid. The command's time does not depend on the log's size.

**A wrong guess.** The reason was first any printable UTF-8. Clients replace all but ASCII, so `halt` would have waited in vain to see its own reason.
