# A door with a wrong clock kept requests that it could not seal

`ci/wrong-clock.toml` once lost 2 of 700 good native requests: they expired while they were being checked. Both were made at the end of batch 0, while operator 2's clock was an hour slow.

We kept no record, so the cause is from reading. That door still took batch 0's requests. It counts no endorsement whose clock is over a minute from its own, so it could seal nothing, and said `pending`.
The client believes that for 5 s, and the requests had 6 s to live.

A door now says "try later" to native requests while three peers' clocks are over a minute from its own, and the client moves on at once. In three runs the slowest native request then took 1.6 s. ACME orders are as before.

Test: `TestADoorIsAdriftOnlyByThreePeersClocks`, which was written with the cure.
