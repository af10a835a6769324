# One URL at full size

## The question for more machines

**What is dae14858's `first_try` on `one-name.toml` at its full 800 orders a second, and do operators with machines of their own work off the backlog of 15 s without a quorum?**
[The run on one machine of 32 cores](owners-with-one-url.md#what-dae14858-does) averaged 27 of them, never cleared that backlog, and left the lab without sockets. Half of the rate cannot answer it: there the backlog was no trouble.

The least that answers it is a machine for each operator with its sites, and two for the owners: nine of eight cores. The scenario gives an operator 16 cores, and eight is the most to be had.
With four, a backlog that stayed would again say nothing. The owners need about seven cores in calm, and room for a backlog.
