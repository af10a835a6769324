# A closed core crashed the operator

On the day of the switch most restarts in the lab panicked, with an index out of range in `Summary.ofQuorum`. While the core was not open, the operator made up a summary with a policy and no peers,
and passed it to the desk, which takes only the zero summary to mean "closed". The first runs had passed by a race: the view was then read from the host, and not stored at each step.

The desk now gets the zero summary, and `ofQuorum` takes fewer than a quorum. Either is enough for `TestTheDeskOutlivesTheCore`, which was written after the fix.

Another scenario lost four stock ACME clients to a 503 in the first 140 ms after a start. The listener now opens before slice 0 is known, so that an upgrade can serve the log, and it refused calls meanwhile. It now holds them:
`TestACallIsHeldThroughTheStart`.
