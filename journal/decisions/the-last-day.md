# The last day, on the status page

**The problem.** A review in Chromium asked how the last day went. The page had no totals, no rejections, no waits and no times. An operator that signed 3 s late looked like the others, and on a phone a bar was under a pixel wide.

**Where the figures come from.** Entries and the delays of signatures are in the log. Rejections are not agreed state, and only a front door knows a wait.

| Option | Verdict |
|---|---|
| Put counts in the window | Changes public bytes, for figures that nobody can check |
| Put them in `/v1/health` | That is asked for every two seconds, and by each look-up while a batch is due |
| Read the metrics | They are private, and start again at each restart |
| Each operator keeps 24 spans, saves them each minute, and serves `/v1/day` | Built. A mirror's page is then the same as an operator's |

Waits are counted in buckets a fifth apart, so that doors add up. An absence is the lower median of the other operators' accounts: one that was cut off sees all the rest as absent.

**Checked** against a lab's own clients, at 8b6359fd on two cores. They measured a p99 of 2.49 s and the page said 2.4 s, shortly before the end.

**A wrong guess.** The page had 222 rejections when the lab had about 150. A native client believes a rejection only from several doors, and each counts it. Doors cannot subtract each other's without exchanging IDs, so the page says what it counts.
