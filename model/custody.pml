/*
 * Who keeps a parcel. A lock binds operators to one proposal, so if its parcel is gone no later
 * round can decide anything, and the log ends. README.md has the cases.
 *
 * Four operators and a quorum of three. The fourth is a liar: it is the door and the leader, has
 * endorsed and voted for everything, and serves the parcel only when it likes.
 */

#define HONEST 3
#define W 2
#define LENGTH 4
#define NEVER 9

byte last; /* the last decided slice */
byte applied[HONEST];
byte endorsed[HONEST] = NEVER; /* the slice that its endorsement names */
/* Sets of operators. The last two are about the proposal for the next slice, which lists the seal. */
byte memory, disk, prevoted, locked;

#define me (1 << self)
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1))
#define sealed ((endorsed[0] != NEVER) + (endorsed[1] != NEVER) + (endorsed[2] != NEVER) >= 2)

#ifdef BY_THE_CLOCK /* it drops whatever is old, as an outage makes everything */
#define mayDrop true
#else
#define mayDrop (!(locked & me) && (endorsed[self] == NEVER || endorsed[self] + W <= applied[self]))
#endif

#define KEPT (!locked || disk)

active [HONEST] proctype operator() {
	byte self = _pid;
end:
	do
	:: d_step { applied[self] < last -> applied[self]++ }
	:: d_step { memory = memory | me }
	:: d_step {
		(memory & me) && endorsed[self] == NEVER ->
		printf("operator %d stores the parcel, and endorses it at slice %d\n", self + 1, applied[self]);
		disk = disk | me;
		endorsed[self] = applied[self]
	}
	:: d_step {
		(memory & me) && sealed && applied[self] == last && !(prevoted & me) ->
		printf("operator %d prevotes for slice %d, which lists the seal\n", self + 1, last + 1);
		prevoted = prevoted | me
	}
	:: d_step {
		(memory & me) && applied[self] == last && size(prevoted) >= 2 && !(locked & me) ->
		printf("operator %d precommits, and is locked\n", self + 1);
		locked = locked | me;
#ifndef NO_SYNC
		disk = disk | me;
#endif
		assert(KEPT)
	}
	:: d_step {
		(disk & me) && mayDrop ->
		printf("operator %d drops the parcel from its disk\n", self + 1);
		disk = disk & ~me;
		assert(KEPT)
	}
	:: d_step { memory = memory & ~me | disk & me } /* a crash, or a fetch from its own disk */
	od
}

/* A slice is decided, with the seal or without. */
active proctype slices() {
end:
	do
	:: d_step { last < LENGTH -> last++; printf("slice %d is decided\n", last); prevoted = 0; locked = 0 }
	od
}
