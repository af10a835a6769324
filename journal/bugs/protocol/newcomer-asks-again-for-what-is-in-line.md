# A newcomer that was short of CPU asked again for what was in line

**Found by** the scenario `replace-operator`, which failed now and then when several runs shared four cores.

**How it showed.** The newcomer stayed at batch 0 for 12 s, and signed its first batch after the next had closed. Three runs at once
on four cores passed 0 of 3, and 3 of 3 with `0c3b93c`. The fault came in with each peer's own fetches, and was in no release.

**Cause.** A peer answers in order. Whatever waited in that line for half a second counted as lost, so it was asked for again with
all its ancestors, and of the other peers too. That lengthened every line. The newcomer asked for about 30,000 records to get
about 4,000, and the parcels and the outcome list that it needed came behind them.

**Fix.** Each ask has a place in its peer's line. While the peer is still answering earlier ones, it is not asked again, and it
counts among the f+1 to whom a record is left. An answer to a later ask, or half a second without one, shows a loss. A liar that
drags its line out puts off only itself: one of the f+1 is honest, and the waits for parcels and turns are as they were.
Three runs at once passed 8 of 9. In the ninth the newcomer was late too, and why is not known.

**Test.** `TestWhatIsInLineIsNotAskedForAgain`. Without the fix a peer is asked for 1,296 things, and has 700.

**Cost.** A lost ask is repeated only once the peer has sent what was asked before it. Records still come about three times,
and a parcel that is half a second late is still asked of each other peer that has named it.
