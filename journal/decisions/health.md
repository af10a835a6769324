# One definition of health

**The problem.** Five readers each judged an operator from the same fields, and each in its own way. An operator with three peers answered 200 for ten
minutes after a close. One that could store no observation, and so say no yes, answered 200 for good. `lantern status` ended with `Healthy.` whatever the
operators listed as broken. An operator's page believed its links, and a peer with a dead resolver still sends heartbeats.

**The choice.** `api.Health.Diagnose` turns the fields into faults, each with a kind and a sentence, and every reader calls it. The operator could have
sent only its conclusion, but then nothing would be known of an operator of an earlier release. It sends both, for people with curl.

Faults that stop issuance are kept apart from those that do not (`impaired`). Otherwise three operators with a nearly full disk would be shown as
"Issuance has stopped", which is false too. Trouble with accounts counts only while the operator is in touch with a quorum: a partition causes it as well, and
the page would have blamed each operator's own machine.

**What went wrong on the way**

- `lantern status` first excused any operator that was behind if it claimed the newest batch. An existing test caught it. The excuse now needs a verified window.
- To keep an answer's age through Back, the page first stored the time in `history.state`. Setting that makes Chromium forget that the entry was posted, and
  Back no longer showed the answer. The test passed with and without the fix until it switched off the back/forward cache. The time is now in `sessionStorage`.

## Mending an export

An export skipped every file that existed. Comparing them all at every run would read the whole log each hour, and that grows without end. Modification times
survive `cp -p`. So a run compares the files whose ctime is later than the start of the last whole run, and one 168th of the rest.
