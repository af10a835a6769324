/*
 * One slice of Lantern: agreement, signing once, and recovery.
 * README.md says what is left out, and check.sh runs the cases.
 *
 * The model allows more than the program does, so that what holds here holds
 * there. A message, once sent, may reach anyone at any time or never. Any timer
 * may fire at once. Every leader may propose anything to anyone. A liar has
 * cast every vote, has signed every head, and tells a recovering peer nothing.
 */

#ifndef F
#define F 1 /* the faults that the policy tolerates */
#endif
#ifndef LIARS
#define LIARS 0
#endif
#ifndef FORGETFUL
#define FORGETFUL 0 /* how many may be forgetful at one time */
#endif
#ifndef ROUNDS
#define ROUNDS 2 /* 1 to 4 */
#endif
#ifndef QUORUM
#define QUORUM (2*F + 1)
#endif
#define HONEST (3*F + 1 - LIARS)
#define quorum(honest) (honest + LIARS >= QUORUM)

/* Two rival windows. Their numbers are also their bits in a set. */
#define NONE 0
#define A 1
#define B 2
#define name(w) ('A' + w - 1)

/* Each round has two turns, and each turn a ballot for each window. */
#define prevoteTurn(r) (2*(r))
#define precommitTurn(r) (2*(r) + 1)
#define ballot(turn, w) (2*(turn) + w - 1)

/* What an operator's own messages bind it to. */
typedef Pledges {
	unsigned turn : 4; /* the first in which it may still vote */
	unsigned lock : 2; /* its latest precommit */
	unsigned lockRound : 2;
	unsigned record : 2 /* "n is this window" */
}

typedef Operator {
	Pledges memory, disk;
	unsigned ballots : 16;   /* where its vote has been counted */
	unsigned signedSet : 2;  /* all that its key has ever signed */
	unsigned older : 2;      /* what was proposed before its restart, for EARLY_TRUST */
	unsigned holds : 1;      /* it has the published window on disk */
	unsigned reported : 1;   /* it has ever had it, and so may have prevoted in the next slice */
	unsigned recovering : 1;
	unsigned forgetful : 1   /* it counts against the fault limit */
}

Operator operators[HONEST];
#define me operators[_pid]

/* Counts of honest operators. */
byte votes[16], signers[3], holders, reporters, forgetters;

#define prevoted(r, w) quorum(votes[ballot(prevoteTurn(r), w)])
#define committed(r, w) quorum(votes[ballot(precommitTurn(r), w)])
#define decided(w) (committed(0, w) || committed(1, w) || committed(2, w) || committed(3, w))
#define published(w) quorum(signers[w])

/* The promises. */
#define AGREEMENT (!(decided(A) && decided(B)))
#define SIGN_ONCE (me.signedSet != (A | B))
#define ONE_HEAD (!(published(A) && published(B)))
#ifndef PROMISE
#define PROMISE (AGREEMENT && SIGN_ONCE && ONE_HEAD)
#endif

/* Operators are interchangeable, so every step sorts them, and states that
 * differ only in their order are one. Their numbers are no part of the state:
 * they move along so that a trail can be read. */
c_code {
	int number[] = {1, 2, 3, 4, 5, 6, 7};
	void sort(struct Operator *o, int n) {
		for (int k = 1; k < n; k++)
			for (int j = k; j > 0 && memcmp(&o[j-1], &o[j], sizeof *o) > 0; j--) {
				struct Operator kept = o[j]; o[j] = o[j-1]; o[j-1] = kept;
				int its = number[j]; number[j] = number[j-1]; number[j-1] = its;
			}
	}
}
#define who c_expr { number[Poperator->_pid] }

inline done() {
	assert(PROMISE);
	c_code { sort(now.operators, sizeof now.operators / sizeof *now.operators); }
}

inline copy(to, from) {
	to.turn = from.turn;
	to.lock = from.lock;
	to.lockRound = from.lockRound;
	to.record = from.record
}

inline dropVotes() {
	me.memory.turn = 0;
	me.memory.lock = NONE;
	me.memory.lockRound = 0
}

/*
 * Agreement, as in internal/protocol/agree. A vote for nil, or for what has a quorum
 * already, only holds its sender back. Here it is a turn that is skipped.
 */

#define mayVote(r, t, w) (r < ROUNDS && !me.recovering && me.memory.record == NONE && me.memory.turn <= t && !quorum(votes[ballot(t, w)]))
#ifdef NO_LOCK
#define unlocked(r, w) true
#else
#define cited(c, r, w) (me.memory.lockRound <= c && c < r && prevoted(c, w))
#define unlocked(r, w) (me.memory.lock == NONE || me.memory.lock == w || cited(0, r, w) || cited(1, r, w) || cited(2, r, w))
#endif

/* Only one that can forget can cast a vote twice, and it then counts once. */
#if FORGETFUL > 0 || defined(NO_VOTE_SYNC)
#define mark(b) (1 << b)
#else
#define mark(b) 0
#endif

byte i = HONEST; /* as a loop leaves it */

inline cast(t, w) {
	me.memory.turn = t + 1;
#ifndef NO_VOTE_SYNC
	copy(me.disk, me.memory);
#endif
	votes[ballot(t, w)] = votes[ballot(t, w)] + !(me.ballots & mark(ballot(t, w)));
	me.ballots = me.ballots | mark(ballot(t, w));
	for (i : 0 .. HONEST - 1) { /* who made up a quorum does not matter */
		operators[i].ballots = operators[i].ballots & ~(quorum(votes[ballot(t, w)]) << ballot(t, w))
	}
	done()
}

inline prevote(r, w) {
	d_step {
		mayVote(r, prevoteTurn(r), w) && unlocked(r, w) ->
		printf("operator %d prevotes %c in round %d\n", who, name(w), r);
		cast(prevoteTurn(r), w)
	}
}

inline precommit(r, w) {
	d_step {
		mayVote(r, precommitTurn(r), w) && prevoted(r, w) && !decided(w) ->
		printf("operator %d precommits %c in round %d\n", who, name(w), r);
		me.memory.lock = w;
		me.memory.lockRound = r;
		cast(precommitTurn(r), w)
	}
}

/* Signing. The record and the signature are two steps, with room for a crash. */

#ifdef NO_AGREEMENT
#define settled(w) true
#else
#define settled(w) (decided(w) || published(w))
#endif

inline writeRecord(w) {
	me.memory.record = w;
	dropVotes(); /* it will cast no more */
#ifndef NO_RECORD_SYNC
	copy(me.disk, me.memory)
#endif
}

inline decide(w) {
	d_step {
		!me.recovering && me.memory.record == NONE && settled(w) ->
		printf("operator %d records that the window is %c\n", who, name(w));
		writeRecord(w);
		done()
	}
}

inline sign(w) {
	d_step {
		!me.recovering && me.memory.record == w && !(me.signedSet & w) ->
		printf("operator %d signs %c\n", who, name(w));
		me.signedSet = me.signedSet | w;
		signers[w]++;
		done()
	}
}

/* A window with a quorum of signatures is a decision. */
inline adopt(w) {
	d_step {
		FORGETFUL > 0 && published(w) && !me.holds && (me.memory.record == NONE || me.memory.record == w) ->
		printf("operator %d stores the published window %c\n", who, name(w));
		writeRecord(w);
		holders++;
		reporters = reporters + !me.reported;
		me.holds = true;
		me.reported = true;
		done()
	}
}

/* Faults and recovery. */

/* Any operator, any number of times. The recovery that follows is left out,
 * since it could only hold the operator back. */
inline crash() {
	d_step {
		me.memory.turn != me.disk.turn || me.memory.record != me.disk.record ->
		printf("operator %d crashes, and loses what it had not synced\n", who);
		copy(me.memory, me.disk);
		done()
	}
}

#define proposed(w) (votes[ballot(0, w)] || votes[ballot(2, w)] || votes[ballot(4, w)] || votes[ballot(6, w)])

/* An empty disk is the worst old disk. Its peers may have none of its votes,
 * which can be on their way or known only to the others. */
inline wipe() {
	d_step {
		me.forgetful || forgetters < FORGETFUL ->
		printf("operator %d loses its disk\n", who);
		dropVotes();
		me.memory.record = NONE;
		copy(me.disk, me.memory);
		holders = holders - me.holds;
		forgetters = forgetters + !me.forgetful;
		me.holds = false;
		me.forgetful = true;
		me.recovering = true;
#ifdef EARLY_TRUST
		me.older = (proposed(A) -> A : NONE) | (proposed(B) -> B : NONE);
#endif
		done()
	}
}

/* It goes on once 2F of its 3F peers have answered. If one of those had the
 * published window, it has adopted that. */
#ifdef NO_RECOVERY
#define answered true
#else
#define answered (me.holds || 3*F - holders >= 2*F)
#endif

inline recover() {
	d_step {
		me.recovering && answered ->
		printf("operator %d ends its recovery\n", who);
		me.recovering = false;
		done()
	}
}

/* It stops counting as forgetful when it signs the next head, which has
 * the prevotes of a quorum that saw this one published. EARLY_TRUST is a rule
 * that looks sufficient: signing this window, if it was first proposed after
 * the restart. */
#ifdef EARLY_TRUST
#define proven (me.memory.record & me.signedSet & ~me.older)
#else
#define proven (me.holds && quorum(reporters))
#endif

inline regain() {
	d_step {
		me.forgetful && !me.recovering && proven ->
		printf("operator %d no longer counts as forgetful\n", who);
		me.forgetful = false;
		me.older = NONE;
		forgetters--;
		done()
	}
}

inline actFor(w) {
	if
	:: prevote(0, w)
	:: precommit(0, w)
	:: prevote(1, w)
	:: precommit(1, w)
	:: prevote(2, w)
	:: precommit(2, w)
	:: prevote(3, w)
	:: precommit(3, w)
	:: decide(w)
	:: sign(w)
	:: adopt(w)
	fi
}

active [HONEST] proctype operator() {
end:
	do
	:: actFor(A)
	:: actFor(B)
	:: crash()
	:: wipe()
	:: recover()
	:: regain()
	od
}
