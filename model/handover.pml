/*
 * A change of operators. Window n records an amendment, and batch n+2 is the first
 * under it. lantern.pml shows that one set of operators signs one window for a
 * number. This asks whether two sets can: README.md has the cases.
 *
 * Four seats and a quorum of three. Operator 0 is a liar that the amendment
 * evicts, and operator 4 takes its seat. Each of windows n, n+1 and n+2 is either
 * of the history with the amendment, or of the one without. An honest operator
 * signs one window for a number, and only on top of a published one. A liar has
 * signed everything.
 */

#ifndef FORGETFUL
#define FORGETFUL 0 /* how many lose their disk */
#endif
#define QUORUM 3
#define WINDOWS 3
#define OLD 15 /* operators 0 to 3 */
#define NEW 30 /* operators 1 to 4 */

/* The two histories. In a set of them, each is a bit. */
#define AMENDED 1
#define PLAIN 2

#ifdef NO_TENURE /* the evicted key goes on counting */
#define members(h, w) (h == AMENDED && w == 2 -> OLD | NEW : OLD)
#else
#define members(h, w) (h == AMENDED && w == 2 -> NEW : OLD)
#endif

byte liars = 1, lost;
byte amended[WINDOWS], plain[WINDOWS]; /* the honest signers of each window */

#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define signers(h, w) ((h == AMENDED -> amended[w] : plain[w]) | liars)
#define published(h, w) (size(signers(h, w) & members(h, w)) >= QUORUM)

/* Once the amendment is in force, the new policy has all of its tolerance again. */
#define IN_FORCE published(AMENDED, 1)

/* No two windows are published for one number, and none under the new policy
 * that lacks a quorum of its own operators. */
#define ONE_HEAD (!(published(AMENDED, 0) && published(PLAIN, 0)) && !(published(AMENDED, 1) && published(PLAIN, 1)) && \
	!(published(AMENDED, 2) && published(PLAIN, 2)) && (!published(AMENDED, 2) || size(signers(AMENDED, 2) & NEW) >= QUORUM))

inline sign(h, w) {
	d_step {
		next == w && w >= since && members(h, w) >> self & 1 && (w == 0 || published(h, (w + 2) % 3)) && (history == 0 || history == h) ->
		printf("operator %d signs window n+%d, %c the amendment\n", self, w, (h == AMENDED -> '+' : '-'));
		if
		:: h == AMENDED -> amended[w] = amended[w] | 1 << self
		:: else -> plain[w] = plain[w] | 1 << self
		fi;
		history = h;
		next++;
		assert(ONE_HEAD)
	}
}

/* A window with a quorum of signatures is a decision. A pledge names the amendment. */
inline adopt(h) {
	d_step {
		next < WINDOWS && published(h, next % WINDOWS) && (history == 0 || history == h) ->
		history = h;
		next++
	}
}

active [4] proctype operator() {
	byte self = _pid + 1, next, history, since;
end:
	do
	:: sign(AMENDED, 0)
	:: sign(AMENDED, 1)
	:: sign(AMENDED, 2)
	:: sign(PLAIN, 0)
	:: sign(PLAIN, 1)
	:: sign(PLAIN, 2)
	:: adopt(AMENDED)
	:: adopt(PLAIN)
	/* It is rebuilt, and is given the policy in force. It hears only whom the
	 * network chooses, so it may take any window for the newest. */
	:: d_step {
		IN_FORCE && lost < FORGETFUL && next > 0 ->
		printf("operator %d loses its disk\n", self);
		lost++;
		next = 0;
#ifdef NO_PLEDGE
		history = 0
#else
		history = AMENDED;
		since = 2
#endif
	}
	od
}
