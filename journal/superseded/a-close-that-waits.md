# A close that waits for the fifth validator

[intermittent-failures.md](../decisions/intermittent-failures.md) left a harsher `ci/room-liars` rejecting good requests after their receipts: its two slow operators fall from a tenth of a core to 3.5%.
Figures here are from three cores of a busy machine, with two runs at once.

## The record

One of six runs rejected 48, and we kept its record. In the fifteen that we read, the receipt came 5.5 to 8.5 s into the run. Three fast operators had passed each by 8 s, and one slow one by 10 s.
The other slow one visited the sites at 11.5 to 11.9 s. The last close was at 12 s, and three fast operators with two liars are five reports. So the checks were all but done.
That operator was behind before the fall, which came at that close: it had had a bad four seconds, with 317 visits against its usual thousand.

The rule for holds bounds how far the fifth validator can lag, but not tightly. The fast ones may run ahead by what was settled in a quarter of a period, and four floors.
At a period of 6 s that is about 800 names, or 4 s of the slow one's work, and a close takes some of its CPU too. Any such bound fails at some fall in pace, and the close did not look.

## Options

| Option | Judgement |
|---|---|
| Lower floors, or shorter spans | They move the edge, and `overload` and `idle-burst` need them as they are. Not tried |
| A slow operator holds its own report back | The other five make the cut. Not tried |
| Wait at every close for all that is undecided | A site that passes at four and fails at two would delay each close while one operator is down. Not tried |
| **Wait while an honest operator is provably behind** | Chosen |

Three hold a request, so all must check it. If three have given no verdict of any kind after a whole period, one of those is honest. Neither two liars nor a site can bring that about.
The report then waits as it does after an outage, for the patience since the count of such requests last changed. That is renewed for six minutes at most, so a batch is still out within ten.
No holds are given meanwhile. With three operators that are up and check nothing, a close is two minutes late in vain.

| The fall comes 1 s into batch 1 | Rejected after a receipt, seeds 1 to 3 | Latest publication, s |
|---|---|---|
| Before | 63, 43, 0 | 5.8, 8.8, 5.8 |
| After | 0, 0, 0 | 6.2, 9.0, 2.5 |

`TestReceiptsOutlastAFallThatTheRuleDoesNotAllowFor` shows it from a seed. At a period of an hour, eight minutes add little: there the rule's own margin does the work.

## What failed

We tried to delete the report's wait for renewed CAA checks, which looked like a special case of this one. `TestALongOutageAgesEveryYes` then rejected a good request.
By its trace, an old yes that is said again counts in the pool until the next look at the dates, so nothing seemed to be owed. That wait stays.

## What is left

Two liars that claim room and say *no* make five verdicts with three fast operators. In the simulator, with that lie, 2,705 to 3,245 of about 4,800 receipts ended in rejections. With silent liars it was about 55 of 650, all of them bad requests.
It looks the same as sites that lie to two operators while two others withhold. To slow down for it would let any site halt the consortium while one operator is faulty. We found no way to tell the two apart.
Such requests get no receipt: see [receipts-after-verdicts.md](receipts-after-verdicts.md).

## At full size

One run a row, on three or four cores of a busy machine. None rejected a good request, or gave a false reason. The lab's own load was short of CPU in most, so the refusals say little.

| Scenario | Size | Good requests issued | Refused | Latest publication, s | The first release refused |
|---|---|---|---|---|---|
| `room-liars` | full | 42,794 | 137,206 | 3.8 | |
| `cpu-collapse` | full | 72,882 | 167,118 | 17.7 | |
| `cpu-collapse` again, on four cores | full | 84,005 | 155,995 | **37.5**, over its bound of 30 | |
| `idle-burst` | full | 22,971 | 177,029 | 1.9 | |
| `traitor` | an eighth | 218,750 | 0 | 0.9 | 0 |
| `quorum-lost` | an eighth | 187,446 | **54** | 81, in the outage | 0 |

We did not trace how much of those 37.5 s was the new wait. The 54 were still without a receipt after 300 s, while the line worked off the outages. We did not find out whose turns they lost to.
At half size the lab's process took 27 GB and over three of the four cores for its waiting owners, and we stopped that run. The first release refused 199,519 of 750,000 there, and rejected 154,214.
