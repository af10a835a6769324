# The forecast, throttling hosts and the new commands, tried from outside

A tester ran seven real operators, which shared three cores of a busy machine with the clients. The hourly limits were lifted. Each figure is from one run.

## Found

| What | State |
|---|---|
| Only a new order can overtake stuck ones. So a door that never has time to spare took nothing for a minute behind 64 of them: 0 of 100 owners in the model. Real processes did not show it, even under one address's 3,000 polls a second or when frozen for 40% of the time, since some looks were still prompt | Fixed: it always takes one a second |
| An order that had been overtaken counted again with each of its names | Fixed: only its first challenge counts it |
| No test said any more that failing accounts wait longest, or that a crowded listener holds no crowd of new orders | Two tests restore that. The other deleted tests have successors, or went with the overdraft and the seals' lag |
| One account with 500 names that answer 429 holds up good sites at the same address. Of 50, only 8 had certificates when the run ended at 175 s. The last release had served all by 144 s, so this may have got worse. With silent tenants too, all 50 took 69 to 76 s, while the last release served 37 within 20 s and most others after 90 s | [Fixed](../bugs/validation/a-tenant-kept-its-neighbours-out.md) |
| A site that always answers 503 with `Retry-After: 5` gets its reason after 138 s, and got it after 67 s | Left: the manual says three minutes |
| `Retry-After` errs long. Many were told over 100 s by a door whose queue was empty within a minute | Left |
| `rebuild --entry` with a number that is out of range ends in `HTTP status 400`, and `find --domain '*.example.com'` does not find the subdomains | Left |

## Held

| Try | Result |
|---|---|
| 100 to 400 orders of one account that are never finalized | No owner refused, and the longest wait 6 s |
| 1,000 names at sites that are silent, or stop after the headers, beside 50 good ones | Longest wait 4 s; 21 s with the last release |
| Three operators frozen for 18 s under 200 orders; then bursts of 150, with all up, with two frozen, and 2 s after the door was killed and started | Nobody lost, and each burst done within 4 s |
| 9,000 owners in 30 s at a slowed door's own URL | The three revocations that were timed took 4 to 10 s, and renewal information (of an unknown certificate) up to 4 s. A burst 3 s after it took 2 s |
| Sites that answer 404, 500, 503 or 429, or nothing | The same reasons as the last release, within 3 s of its times |
| `ci/flood` | No good owner lost by either. Wait, median and p99: 1.74 and 5.40 s, against 1.84 and 5.35 s |
| A key moved into liteagent, which then hung and came back; `find` under load, into `revoke draft`; `rebuild --entry`, `revoke --entry`; `install --store` with Caddy's and certbot's stores, behind the proxy | As the manual says, with bad input too |

Not tried: lying peers, the name's listener while it sheds, and the systemd units.
