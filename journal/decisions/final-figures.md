# The final figures

[The earlier runs](reissue-figures.md) left four questions that 32 cores cannot answer: under half of the reissue's rate filled them, and operators took each other's CPU. Times are in seconds.

## The questions, and the least that answers each

The machines to be had have at most eight cores.

1. **Does `reissue.toml` hold for its whole hour, with no owner lost and a core within 4 GiB?** It has run for 25 minutes, in which memory grew and 6,372 owners were lost. It needs two machines for each operator, and six for the owners, since three were too few: 160 cores.
2. **Does `acme-hour.toml` still lose owners in its burst, or pass 1 GiB?** It needs seven machines of four cores, and two of eight for the owners: 44 cores. It runs once when the burst is mended, and once on the final code.
3. **Do more workers give 6,400 a second, and if not, what is the limit?** Each core and each worker gets a machine, so that a worker adds CPU: 14, 21 and 35 machines for one, two and four workers. The owners took 25 cores at 1,550 a second, so 6,400 needs 18 machines with some room. What is issued past the limit also shows what overload does.
4. **Do `seconds.toml` and its three forms with faults keep their bounds for ten minutes?** Two have run for 50 s, and two never at their rate. Half of that rate, without TLS, took three cores of an operator's four. So each needs seven machines of eight cores, and two for the owners: 72 cores.
