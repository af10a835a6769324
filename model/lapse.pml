/*
 * One ACME order, from its endorsements to its entries. Agreement is taken as given, so
 * there is one log. It asks whether a state that forgets all but the last few slices can
 * enter what the whole log forbids. README.md has the cases.
 *
 * Four operators and a quorum of three. The fourth is the order's door, and a liar: it has
 * said yes at every slice, packs the order with any stamp at any time, and may seal any
 * endorsement that was ever made. So two honest yeses make an entry.
 */

#define HONEST 3
#define W 3      /* the slices for which an endorsement lasts */
#define LENGTH 7 /* of the log */

/* The log. Slice 0 is its founding, and a number of 0 stands for "never". */
byte last, listedAt, endedAt, firstEntry, lastEntry;
byte closes; /* the set of closing slices */

#define bit(i) (1 << (i))
#define closed(i, s) (i <= s && (closes & bit(i)))
#define batchAt(s) (closed(1, s) + closed(2, s) + closed(3, s) + closed(4, s) + closed(5, s) + closed(6, s) + closed(7, s))

/* What agreement has kept. A close forgets all, and an entry or an ending is forgotten after W slices. */
byte opened;
#define keptListing (listedAt > opened)
#define keptEntry (lastEntry > opened && lastEntry + W > last + 1 -> lastEntry : 0)
#define keptEnding (endedAt > opened && endedAt + W > last + 1 -> endedAt : 0)

/* By operator: the set of stamps that it has taken. */
byte stamps[HONEST];
#define took(o, t) (stamps[o] >> t & 1)

#ifdef TWO_STAMPS
#define mayTake(t) true
#else
#define mayTake(t) (!stamps[_pid])
#endif

inline take(t) {
	d_step {
		mayTake(t) && !took(_pid, t) ->
		printf("operator %d takes stamp %d\n", _pid + 1, t);
		stamps[_pid] = stamps[_pid] | bit(t)
	}
}

active [HONEST] proctype operator() {
end:
	do
	:: take(0)
	:: take(1)
	od
}

/* An operator that has taken a stamp has said yes at every slice at which it could: before the key
 * is listed, before the signer's key has ended, and before the order has an entry, which it takes to be complete. */
#define before(s) (s -> bit(s) - 1 : 255)
#ifdef STALE_TABLE /* it says yes while it lacks some endings */
#define signerActs 255
#else
#define signerActs before(endedAt)
#endif
#ifdef STALE_INDEX /* it names a slice that its index has yet to reach */
#define said (bit(last + 1) - 1)
#else
#define said ((bit(last + 1) - 1) & before(listedAt) & signerActs & before(firstEntry))
#endif

/* The slices at which a yes counts in the next one. */
#define from(s) (255 << (s))
#ifdef NO_LAPSE
#define recent 255
#else
#define recent (last + 1 > W -> from(last + 1 - W) : 255)
#endif
#ifdef OVER_A_CLOSE
#define inBatch 255
#else
#define inBatch from(opened)
#endif
#ifdef NO_VOID
#define knowing 255
#else
#define knowing from(keptEntry)
#endif
#ifdef NO_ENDING_VOID
#define sinceEnding 255
#else
#define sinceEnding from(keptEnding)
#endif
#define counts(o, t) (took(o, t) && (said & recent & inBatch & knowing & sinceEnding))

/* An operator calls the order invalid once the batch after its stamp has closed with no entry. It
 * may do so only for a stamp that a quorum has taken. */
#define invalid(t) (!firstEntry && took(0, t) + took(1, t) + took(2, t) >= 2 && batchAt(last) > t + 1)

#define NOT_LISTED (!listedAt)
#define NOT_ENDED (!endedAt)
#define ONCE (!firstEntry)
#define NOT_INVALID (!invalid(0) && !invalid(1))
#ifndef PROMISE
#define PROMISE (NOT_LISTED && NOT_ENDED && ONCE && NOT_INVALID)
#endif

inline enter(t) {
	d_step {
		last < LENGTH && t <= batchAt(last) && batchAt(last) <= t + 1 && !keptListing && counts(0, t) + counts(1, t) + counts(2, t) >= 2 ->
		printf("slice %d enters the order, with stamp %d\n", last + 1, t);
		assert(PROMISE);
		last++;
		lastEntry = last;
		firstEntry = (firstEntry -> firstEntry : last)
	}
}

active proctype slices() {
end:
	do
	:: d_step { last < LENGTH -> last++; printf("slice %d is empty\n", last) }
	:: d_step { last < LENGTH -> last++; printf("slice %d closes a batch\n", last); closes = closes | bit(last); opened = last }
	:: d_step { last < LENGTH && !listedAt -> last++; printf("slice %d lists the key\n", last); listedAt = last }
#ifdef ENDINGS
	:: d_step { last < LENGTH && !endedAt -> last++; printf("slice %d ends the signer's key\n", last); endedAt = last }
#endif
	:: enter(0)
	:: enter(1)
	od
}
