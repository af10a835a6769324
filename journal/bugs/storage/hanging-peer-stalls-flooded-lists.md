# A peer that hung held up each flooded list for 20 seconds

**Found by** an independent test of [the marks](never-made-is-rejected.md), among operators of `0c3b93c`. A lost disk's outcomes were back after 42 s, and not 3.

**Cause.** The call for marks waited for the last peer, even when too few were left for three to agree.

**Fix.** It ends as soon as that is so. **Test.** `TestAListWaitsForNoMarksThatTooFewCanHave`.

**Cost.** None. If the peers that hang could still make up the three, each list waits for them as before.
