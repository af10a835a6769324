# The audit trail

A notice and a revocation of 102 certificates left no line in two operators' logs, and five people signed bare numbers.

**The line comes first.** Each writer appends one line and syncs it, and then acts. Operator and commands share the file by `O_APPEND`, with no lock. A revocation's line is written at the endorsement, the last place that has the proof.
Amendments are copied from the log, and the halt and the settings are compared with the trail's last word at each start. So a crash, a backup or an edit by hand leaves no gap.

| Option | Why not |
|---|---|
| Lines in the ordinary log | It is not synced, and commands do not write to it |
| A line for each certificate | A write for each, to repeat what `requests` and `observations` have. `lantern explain` joins those two |
| A hash chain | Whoever can edit the file can make the chain again. A copy on a log server does more |
| The reason in the public log | A new format for records and lists. It is in the proof, which five endorsers see |
| The reason as one more leaf of the signed tree | No format would change, and no operator would learn the text |

**The reason** comes before the approvals, behind a zero byte, which is no operator's number. A decision without one has the bytes and the signed message that it always had.
An earlier `lantern renew` cannot read a notice that has one. So a notice's reason may be left out, and a revocation's may not. A second signature by each approver would have cured that, at the price of two forms of every notice.

**Not recorded:** the test signature that checks an agent, windows of earlier formats that an upgrade signs, and changes to files that the settings name.

**Times.** `explain` took 0.03 s in a drill. Its reading of the log and the trail takes 0.08 s with a million entries, half of them in a decision (`BenchmarkFind -entries 1000000`). It also reads one batch of observations, which was not timed at full size.
