/*
 * A change of operators. Window n records an amendment, and batch n+2 is the first
 * under it. lantern.pml shows that one set of operators agrees on one window. This
 * asks whether keys that have left can help to a second, and whether the handover
 * always ends. README.md has the cases.
 *
 * Four seats and a quorum of three. The amendment evicts operator 0, and operator 4
 * takes its seat. Agreement is one vote at each height, which stands for a lock.
 *
 * For ONE_HEAD, operator 0 is a liar that has voted for, signed and echoed everything,
 * and nothing that was ever signed is lost. For PROGRESS it is gone, so that the others
 * are exactly a quorum, there are no rivals, and what only a lost disk had is lost.
 */

#define QUORUM 3
#define OLD 15 /* operators 0 to 3 */
#define NEW 30 /* operators 1 to 4 */

/* The heads, two rivals at each height. Height 0 is window n, and LAST is the first head of batch
 * n+2. With SLICES, batch n+1 has an ordinary slice before its window. All after N carry the amendment. */
#ifdef SLICES
#define LAST 3
#else
#define LAST 2
#endif
#define N 0
#define PLAIN 1 /* a rival of N, without the amendment */
#define S 2
#define T 3
#define A (2*LAST - 2) /* window n+1; without SLICES it is S */
#define B (A + 1)
#define FIRST (2*LAST)
#define NONE 7
#define level(w) (w / 2)
#define parent(w) (w >= S -> 2*(level(w) - 1) : NONE)

#ifdef PROGRESS
#define LIARS 0
#else
#define LIARS 1
#endif

#ifdef NO_TENURE /* the evicted key goes on counting */
#define members(b) (b >= LAST -> OLD | NEW : OLD)
#else
#define members(b) (b >= LAST -> NEW : OLD)
#endif

byte voted[NONE], signers[NONE]; /* by head: sets of operators */
bool lost;

/* By operator, on its disk: its last decided head, how many heads it has
 * decided, and how many of those it has with a quorum's signatures. */
byte head[5] = NONE, height[5], published[5];
bool hasVoted[5]; /* at its height */
/* Beside its disk: whether its key file or its policy file has the amendment. */
bool pledged[5], given[5];
byte up = 14, recovered = 14;

#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define quorum(s, b) (size(((s) | LIARS) & members(b)) >= QUORUM)
#define isSigned(w) quorum(signers[w], level(w))
#define in(s) ((s) >> self & 1)
#define anyone(count, b) (count[1] > b || count[2] > b || count[3] > b || count[4] > b)

#ifdef PROGRESS
#define decidable(w) (quorum(voted[w], level(w)) || anyone(height, level(w)))
#define publishable(w) (isSigned(w) || anyone(published, level(w)))
#define mayLoseDisk true
#else
#define decidable(w) (quorum(voted[w], level(w)) || isSigned(w))
#define publishable(w) isSigned(w)
#ifdef EARLY_LOSS
#define mayLoseDisk isSigned(A)
#else
#define mayLoseDisk isSigned(FIRST) /* Until then, the evicted liar is the one fault. */
#endif
#endif

/* A peer's answer counts if it shows nothing that this operator lacks. */
#define echo(p) (height[p] <= height[self] && published[p] <= published[self] -> up & 1 << p : 0)
#define echoes (echo(1) | echo(2) | echo(3) | echo(4))

/* The rule: an operator that starts with the amendment needs the echoes of a quorum
 * of the new policy, as well as those of the policy in force. */
#if defined(NO_ECHO) || defined(BAR)
#define confirmed quorum(echoes, height[self])
#else
#define confirmed (quorum(echoes, height[self]) && (!given[self] || size(echoes & NEW) >= QUORUM))
#endif

#ifdef BAR /* in its place, such an operator takes no part before n+2 */
#define serves(b) (in(recovered & members(b)) && (!given[self] || b >= LAST))
#else
#define serves(b) in(recovered & members(b))
#endif

#define ONE_HEAD (!(isSigned(N) && isSigned(PLAIN)) && !(isSigned(S) && isSigned(T)) && !(isSigned(A) && isSigned(B)) && \
	(!isSigned(FIRST) || size(signers[FIRST] & NEW) >= QUORUM))

#define follows(w) (in(up) && head[self] == parent(w) && published[self] == level(w) && !(w == PLAIN && given[self]))
#define tell(deed, w) printf(deed, self, level(w), 'a' + w % 2)

/* Who made up a quorum matters only where a vote or a signature can be lost. */
#ifdef PROGRESS
#define blur(sets, w) skip
#else
#define blur(sets, w) sets[w] = (quorum(sets[w], level(w)) -> OLD | NEW : sets[w])
#endif

inline act(w) {
	if
	:: d_step {
		follows(w) && serves(level(w)) && !hasVoted[self] ->
		tell("operator %d votes for head %d%c\n", w);
		voted[w] = voted[w] | 1 << self;
		hasVoted[self] = true;
		blur(voted, w)
	}
	:: d_step {
		follows(w) && decidable(w) ->
		head[self] = w;
		height[self]++;
		hasVoted[self] = false
	}
	:: d_step {
		head[self] == w && serves(level(w)) && !in(signers[w]) ->
		tell("operator %d signs head %d%c\n", w);
		signers[w] = signers[w] | 1 << self;
		assert(ONE_HEAD);
		blur(signers, w)
	}
	:: d_step {
		head[self] == w && published[self] == level(w) && publishable(w) ->
		tell("operator %d publishes head %d%c\n", w);
		published[self]++;
#ifndef NO_PLEDGE
		pledged[self] = published[self] >= LAST || pledged[self]
#endif
	}
	fi
}

/* An empty disk, or a backup from before window n or from batch n+1. An
 * operator whose key is pledged does not start without the amendment. */
inline loseDisk(backup, fetches) {
	d_step {
		!lost && in(up) && mayLoseDisk && backup <= published[self] && (!fetches || anyone(published, 0)) ->
		printf("operator %d loses its disk; backup %d, fetched policy %d, pledged %d\n", self, backup, fetches, pledged[self]);
		lost = true;
		recovered = recovered & ~(1 << self);
		given[self] = given[self] || pledged[self] || fetches || backup;
		head[self] = (backup -> 2*(backup - 1) : NONE);
		height[self] = backup;
		published[self] = backup;
		hasVoted[self] = false;
#ifdef PROGRESS
		for (w : N .. FIRST) {
			voted[w] = voted[w] & ~(1 << self);
			signers[w] = signers[w] & ~(1 << self)
		}
		w = 0
#endif
	}
}

active [4] proctype operator() {
	byte self = _pid + 1, w;
end:
	do
	:: act(N)
	:: act(A)
	:: act(FIRST)
#ifdef SLICES
	:: act(S)
#endif
#ifndef PROGRESS
	:: act(PLAIN)
	:: act(B)
#ifdef SLICES
	:: act(T)
#endif
#endif
	:: d_step {
		!in(up) && anyone(published, 0) ->
		printf("operator %d fetches the policy, and joins\n", self);
		up = up | 1 << self;
		given[self] = true
	}
	:: d_step {
		in(up & ~recovered) && confirmed ->
		printf("operator %d recovers at height %d\n", self, height[self]);
		recovered = recovered | 1 << self
	}
	:: loseDisk(0, false)
#ifndef NO_FETCH
	:: loseDisk(0, true)
	:: loseDisk(1, false)
#ifdef SLICES
	:: loseDisk(2, false)
#endif
#endif
#ifdef PROGRESS
	:: timeout -> assert(published[self] == LAST + 1); break
#endif
	od
}
