package slicer

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// firstWait is how long a door waits for the answers to a parcel. It doubles with each repack.
	firstWait = time.Second
	// patientWait is that wait where a validator that is left out may cost the request an entry, or a batch.
	patientWait = 5 * time.Second
	// busyWait is that wait while too few have answered for any seal.
	busyWait = 20 * time.Second
	// resendEvery is how often a door sends again the parcels that have no answer, since either may have been lost.
	resendEvery = 2 * time.Second
	// doubtFor is how long an operator's yes hastens no seal, once it has left an entry short.
	doubtFor = 10 * time.Minute
	// MaxDrift is how far an endorser's clock may be from its door's.
	MaxDrift = time.Minute
)

// A sealer sends this door's parcels, and seals the endorsements that come back.
type sealer struct {
	*env
	peers    *peers
	storer   *storer
	pool     *pool
	endorser *endorser
	door     *door

	packs     []*pack
	serial    uint64
	resendAt  time.Time
	doubted   [policy.MaxOperator + 1]time.Time // until when
	doubtedIn [policy.MaxOperator + 1]uint64    // the slice at which each last left an entry short
	reneged   [policy.MaxOperator + 1]time.Time // when each last passed a request, and left it short of yeses
	renegedOn [policy.MaxOperator + 1][]*ticket // those requests, from the first that is not logged
	owed      [policy.MaxOperator + 1]time.Time // since when each has been sent requests that it passed, and has endorsed none
	proven    policy.Set                        // those that have endorsed any since this slicer opened
}

// A class is the requests that can share a parcel, since they wait alike.
type class int

const (
	revocations class = iota
	endings
	repeats // they have an entry, which is short
	misled  // a slice did not count a yes that their seal had, perhaps a liar's
	retries // a parcel of theirs has fallen short
	firsts
)

func (t *ticket) class() class {
	switch {
	case t.revokes():
		return revocations
	case t.IsEnding():
		return endings
	case len(t.entries) > 0:
		return repeats
	case t.seals > 0:
		return misled
	case t.packs > 0:
		return retries
	}
	return firsts
}

// byParcel is zero for two requests that can share one.
func byParcel(a, b *ticket) int {
	return cmp.Or(cmp.Compare(a.class(), b.class()), cmp.Compare(a.missing, b.missing))
}

// A pack is one of this door's parcels.
type pack struct {
	seal.Ref
	tickets  []*ticket  // by item; nil for one that has been released
	early    bool       // it may be sealed without the answers of some that are reachable
	needless policy.Set // those whose yes would gain none of its requests anything
	sentAt   time.Time
	wait     time.Duration

	answered     policy.Set
	endorsements []*seal.Endorsement // those that count
	enoughAt     time.Time           // when every request had a quorum's yeses
	sealed       bool
	over         bool   // it is settled, or has lapsed
	overAt       uint64 // the slice by which that was
}

// room returns how many more bytes of certificates the door may send. It keeps well within the
// [Budget], since peers may be a slice behind, and also count the parcels that it has given up.
func (s *sealer) room() int {
	room := Budget / 2
	for _, k := range s.packs {
		room -= cost(k.Ref)
	}
	return min(room, Budget*3/4-s.pool.charged[s.Self])
}

func (s *sealer) pack(tickets []*ticket) {
	slices.SortStableFunc(tickets, byParcel)
	for len(tickets) > 0 {
		var items []seal.Item
		for _, t := range tickets[:min(len(tickets), seal.MaxItems)] {
			if byParcel(t, tickets[0]) == 0 {
				items = append(items, t.Item)
			}
		}
		s.serial++
		parcel := seal.Pack(s.newest, s.Self, s.state.Batch(), s.Boot+s.serial, items, s.signer())
		s.packs = append(s.packs, s.newPack(parcel.Ref, slices.Clone(tickets[:parcel.Count])))
		tickets = tickets[parcel.Count:]
		s.mention(s.others(), frame(message.SliceParcel, parcel))
		s.pool.pin(parcel.Ref)
		s.endorser.receive(s.Self, parcel)
	}
}

func (s *sealer) newPack(ref seal.Ref, tickets []*ticket) *pack {
	tries, wait, class := tickets[0].packs, firstWait, tickets[0].class()
	needless, passers, early := tickets[0].missing, policy.Set(0), class != misled
	for _, t := range tickets {
		needless &= t.missing
		early = early && (class != repeats || t.seals < verdict.MaxEntries-1) // The last entry must have all that it can get.
		tries = min(tries, t.packs)                                           // One that can never pass must not hold up the rest.
		if t.packs++; !t.adopted && class != endings {
			passers |= t.passers
		}
		for operator := range t.missing.All() {
			s.doubted[operator], s.doubtedIn[operator] = s.now.Add(doubtFor), s.state.Number()
		}
	}
	for operator := range (passers & s.peers.reachable()).All() {
		s.owed[operator] = cmp.Or(s.owed[operator], s.now)
	}
	patient := tickets[0].certifies() && !s.inForce().Instant
	if patient || class == repeats {
		wait, tries = patientWait, max(tries-1, 0)
	}
	return &pack{Ref: ref, tickets: tickets, early: early && !patient && (tickets[0].certifies() || tries == 0), needless: needless, sentAt: s.now, wait: s.doubled(wait, tries)}
}

// doubled returns a wait after some tries. Whatever is sealed must leave time for its slice, in this batch.
func (e *env) doubled(wait time.Duration, tries int) time.Duration {
	return min(wait<<min(tries, 6), e.newest.Period/4, 30*time.Second)
}

func (s *sealer) receiveReply(from int, r *message.Reply) {
	if r.Endorsement != nil { // It may be too late for its parcel in all honesty.
		s.owed[from], s.proven = time.Time{}, s.proven.With(from)
		s.forgive(from)
	}
	i := slices.IndexFunc(s.packs, func(k *pack) bool { return k.Name == r.Parcel })
	if i < 0 || s.packs[i].answered.Has(from) || !s.newest.At(s.packs[i].Batch).Members().Has(from) {
		return
	}
	k, e := s.packs[i], r.Endorsement
	k.answered = k.answered.With(from)
	hear := func(item int, v request.Verdict) {
		if item < k.Count && k.tickets[item] != nil {
			k.tickets[item].hear(from, v)
		}
	}
	for _, no := range r.Noes {
		hear(no.Item, no.Verdict)
	}
	if e == nil || e.Operator != from || e.Parcel != k.Ref {
		return
	}
	var verdict request.Verdict
	if s.counts(e) {
		k.endorsements = append(k.endorsements, e)
	} else {
		verdict = notYet("this operator's clock, or its log, is too far from the front door's")
	}
	for item := range k.Count {
		if e.Yes.Has(item) {
			hear(item, verdict)
		}
	}
}

// counts reports whether an endorsement will still count when its slice is decided.
func (s *sealer) counts(e *seal.Endorsement) bool {
	own := s.state.Number()
	return e.Rules == seal.CurrentRules && max(own, e.Slice)-min(own, e.Slice) <= s.newest.Lapse()/2 && s.offsetOf(e) <= MaxDrift
}

// review seals the parcels that are ripe, and gives the door back the requests of those that have ended.
func (s *sealer) review() {
	s.packs = slices.DeleteFunc(s.packs, func(k *pack) bool {
		if h := s.pool.byName[k.Name]; !k.over && (h == nil || k.sealed && h.seal == nil) {
			k.over, k.overAt = true, s.state.Number()
			s.excuse(k)
		}
		// What its slice made of the requests is known only once that is stored.
		ended := k.over && s.storer.stored.Number() >= k.overAt || !k.over && !k.sealed && s.attend(k)
		if ended {
			s.release(k, func(int) bool { return true })
		}
		return ended
	})
	s.resend()
}

// excuse takes back the try of a parcel that a close has ended. Its requests may have only one batch left.
func (s *sealer) excuse(k *pack) {
	for _, t := range k.tickets {
		if t != nil && k.Batch < s.state.Batch() {
			if t.packs--; k.sealed {
				t.seals--
			}
		}
	}
}

// resend sends the oldest first, and little at a time: a peer that is only slow must not be made slower.
func (s *sealer) resend() {
	room := seal.MaxParcelSize
	for _, k := range s.packs {
		h, awaited := s.pool.byName[k.Name], s.peers.reachable()&^k.answered&^only(s.Self)
		if k.sealed || awaited == 0 || h == nil || h.parcel == nil || room < k.Size || !s.due(k.sentAt.Add(resendEvery)) || !s.due(s.resendAt) {
			continue
		}
		room -= k.Size
		s.mention(awaited, frame(message.SliceParcel, h.parcel))
	}
	if room < seal.MaxParcelSize {
		s.resendAt = s.now.Add(resendEvery)
	}
}

// attend seals a parcel if it is time, and reports whether the door gives it up.
func (s *sealer) attend(k *pack) (givenUp bool) {
	awaited := s.peers.reachable() &^ k.answered
	if awaited&k.needless != 0 && s.due(k.sentAt.Add(s.tick/2)) {
		awaited &^= k.needless
	}
	gains := func(item int) bool { return k.tickets[item].gains(s.newest, seal.Yeses(k.endorsements, item)) }
	if awaited != 0 && !s.due(k.sentAt.Add(k.wait)) && !s.isEarlyEnough(k) {
		return false
	}
	gained := 0
	for item := range k.Count {
		if gains(item) {
			gained++
		}
	}
	longest := 4 * k.wait
	if awaited.Len() > s.newest.Faults() { // An honest one is among them. More parcels would only slow it further.
		longest = max(longest, busyWait)
	}
	if gained == 0 && awaited != 0 && s.mayBeEndorsed(k) && !s.mayChangeTheirMinds(k) && !s.due(k.sentAt.Add(longest)) {
		return false // Those who are slow would be as slow with the next parcel.
	}
	s.noteReneging(k)
	s.spareTheHopeless(k)
	if len(k.endorsements) < s.newest.Quorum || gained == 0 && k.tickets[0].class() == repeats || !s.peers.acts() {
		return true
	}
	// A seal that gets nothing still settles its parcel, which would otherwise need slices until it lapsed.
	sealed := seal.New(s.newest, k.endorsements, s.signer())
	if !s.pool.isLive(sealed) { // This door's clock has stepped since its own yes.
		return true
	}
	k.sealed = true
	s.score(k)
	s.pool.receiveSeal(s.Self, sealed)
	s.release(k, func(item int) bool { return seal.Yeses(k.endorsements, item).Len() < s.newest.Quorum })
	for _, t := range k.tickets {
		if t != nil {
			t.seals++
			s.door.tell(t, Answer{Stage: Sealed})
		}
	}
	return false
}

// spareTheHopeless leaves out the yeses of those that have left a parcel's entries short, if they would get some request another such entry.
func (s *sealer) spareTheHopeless(k *pack) {
	for item, t := range k.tickets {
		if yeses := seal.Yeses(k.endorsements, item); yeses.Len() >= s.newest.Quorum && !t.gains(s.newest, yeses) {
			k.endorsements = slices.DeleteFunc(k.endorsements, func(e *seal.Endorsement) bool { return (k.needless & t.missing).Has(e.Operator) })
		}
	}
}

// mayBeEndorsed reports whether the final noes leave a quorum for any request of a parcel.
func (s *sealer) mayBeEndorsed(k *pack) bool {
	members := s.newest.At(k.Batch).Members()
	return slices.ContainsFunc(k.tickets, func(t *ticket) bool { return (members &^ t.objectors()).Len() >= s.newest.Quorum })
}

// mayChangeTheirMinds reports whether those that have answered could get a request its entry in another parcel.
func (s *sealer) mayChangeTheirMinds(k *pack) bool {
	return k.wait < s.doubled(k.wait, 1) && // Liars could otherwise keep a slow operator out for good.
		slices.ContainsFunc(k.tickets, func(t *ticket) bool { return t.gains(s.newest, k.answered&t.passers&^t.objectors()) })
}

// isEarlyEnough reports whether every request has had a quorum's yeses for a moment, and distant operators have had
// the time to follow. Liars would otherwise leave every first entry short, by answering before the farthest operators.
func (s *sealer) isEarlyEnough(k *pack) bool {
	if !k.early || len(k.endorsements) < s.newest.Quorum {
		return false
	}
	if k.enoughAt.IsZero() {
		trusted := slices.DeleteFunc(slices.Clone(k.endorsements), func(e *seal.Endorsement) bool { return s.doubts(e.Operator) })
		for item := range k.Count {
			if !k.tickets[item].gains(s.newest, seal.Yeses(trusted, item)) {
				return false
			}
		}
		k.enoughAt = s.now
	}
	return s.due(k.enoughAt.Add(s.tick/10)) && s.due(k.sentAt.Add(s.tick/2))
}

// release gives some of a parcel's requests back to the door, which packs them again after a rest.
func (s *sealer) release(k *pack, which func(item int) bool) {
	for item, t := range k.tickets {
		if t != nil && which(item) {
			// If another door has got it an entry meanwhile, this parcel was not at fault.
			if k.tickets[item] = nil; uint64(len(t.entries)) <= t.Related.Count() {
				t.notBefore = s.now.Add(s.doubled(s.tick/16, t.packs))
			}
			s.door.warn(t)
			s.door.release(t)
		}
	}
}
