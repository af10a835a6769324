/* The way from the old protocol to slices, for one window m. Five operators are honest. The two liars
 * are not shown: they add their votes, their "ready" and their pledges wherever that does harm.
 *
 * ONE_FORMAT  the old batch m+1 is never decided if slices begin after m
 * WAY_ON      if the liars fall silent at any moment, the honest can all go back, or all go on
 *
 * NO_READY        an operator pledges as soon as it has upgraded
 * PREVOTER_READY  one that has prevoted says that it is ready
 * NO_KEEP         the statements behind a pledge are not synced before the mark
 * NO_MARK         one that has pledged can run the old release
 * RECKLESS        one that is ready goes back without asking the others
 * BLIND_PLEDGE    one that has precommitted pledges
 */
#define HONEST 5
#define LIARS 2
#define QUORUM 5
#define ALL(a) (a[0] + a[1] + a[2] + a[3] + a[4])
#define ENOUGH(a) (ALL(a) + LIARS >= QUORUM)

bool upgraded[HONEST], prevoted[HONEST], precommitted[HONEST];
bool ready[HONEST], kept[HONEST], marked[HONEST], pledged[HONEST];
bool returned; /* all have gone back, and finish batch m+1 before they try again */

#define ONE_FORMAT (!(ENOUGH(pledged) && ENOUGH(precommitted)))
#define WAY_ON (ALL(marked) == 0 || ALL(precommitted) == 0 && (ALL(kept) > 0 || ALL(prevoted) == 0))
#ifndef PROMISE
#define PROMISE (ONE_FORMAT && WAY_ON)
#endif

#ifndef NO_READY
#define NO_READY 0
#endif
#ifndef PREVOTER_READY
#define PREVOTER_READY 0
#endif
#ifndef NO_KEEP
#define NO_KEEP 0
#endif
#ifndef NO_MARK
#define NO_MARK 0
#endif
#ifndef RECKLESS
#define RECKLESS 0
#endif
#ifndef BLIND_PLEDGE
#define BLIND_PLEDGE 0
#endif

active [HONEST] proctype operator() {
	byte me = _pid;
end:
	do
	:: atomic { !upgraded[me] && !prevoted[me] -> prevoted[me] = true; printf("operator %d prevotes\n", me + 1) }
	:: atomic { !upgraded[me] && prevoted[me] && !precommitted[me] && ENOUGH(prevoted) ->
		precommitted[me] = true; printf("operator %d precommits\n", me + 1) }
	:: atomic { !upgraded[me] && !returned -> upgraded[me] = true; printf("operator %d upgrades\n", me + 1) }
	:: atomic { upgraded[me] && !ready[me] && (!prevoted[me] || PREVOTER_READY) ->
		ready[me] = true; printf("operator %d is ready\n", me + 1) }
	:: atomic { upgraded[me] && !pledged[me] && (ENOUGH(ready) || NO_READY) && (!precommitted[me] || BLIND_PLEDGE) ->
		kept[me] = !NO_KEEP; marked[me] = !NO_MARK; pledged[me] = true; printf("operator %d pledges\n", me + 1) }
	:: atomic { upgraded[me] && !marked[me] && (!ready[me] || RECKLESS) ->
		upgraded[me] = false; printf("operator %d goes back\n", me + 1) }
	od
}

/* The operators' people stop them all, and go back if none has pledged. */
active proctype people() {
	byte i;
end:
	atomic { ALL(pledged) == 0 && !RECKLESS ->
		for (i : 0 .. HONEST - 1) { upgraded[i] = false }
		returned = true; printf("operator 1 goes back with all the others\n") }
}

active proctype judge() {
end:
	atomic { !PROMISE -> assert(false) }
}
