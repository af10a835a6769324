package slicesim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// These are the checks on account keys: an ended key gets no entry, and no key serves two accounts.
// They go by who truly signed what, and by the ledger, and use none of the product's tables.

// A keyHistory is what the ledger has of an account key.
type keyHistory struct {
	endedBy, takenBy *lastWord
}

// namedIn returns the last slice that has named a key, or 0. The key may be nil.
func (k *accountKey) namedIn() uint64 {
	switch {
	case k == nil:
		return 0
	case k.endedBy != nil:
		return k.endedBy.slice
	case k.takenBy != nil:
		return k.takenBy.slice
	}
	return 0
}

// account returns the one that the ledger has for a key.
func (k *accountKey) account() string {
	if k.takenBy != nil {
		return k.takenBy.account
	}
	return k.Thumbprint
}

// leadsTo reports whether another key is this one, or has followed it in the ledger.
func (k *accountKey) leadsTo(later *accountKey) bool {
	for k != later && k != nil && k.endedBy != nil {
		k = k.endedBy.next
	}
	return k == later
}

// signedBy returns the account key that has signed a request, or nil if that is no subscriber's.
func (r *run) signedBy(s *site, q *request.Request) *accountKey {
	if s.order.placed != nil {
		return r.signerOf(s, q)
	}
	return r.keyOf(q.Account)
}

// wordIn returns the truth about an ending, or nil if its owner has not signed it.
func (r *run) wordIn(it seal.Item) *lastWord {
	if s := r.byID[it.ID]; s != nil && s.word != nil && bytes.Equal(it.Request.Proof, s.word.signed) {
		return s.word
	}
	return nil
}

// wrongWithEnding says why an operator that has the log up to a slice may not endorse an ending, or returns "".
func (r *run) wrongWithEnding(slice uint64, it seal.Item) string {
	switch word := r.wordIn(it); {
	case word == nil:
		return "its owner has not signed it"
	case word.key.endedBy != nil && word.key.endedBy.slice <= slice:
		return "the log has ended its key"
	}
	return ""
}

// auditKeys checks what a new slice has taken against the earlier ones, whatever the rule for yeses makes of it.
func (r *run) auditKeys(s *slice, proposal *apply.Proposal) {
	named := map[*accountKey]bool{}
	for _, e := range s.Change.Endings {
		key, next := r.keyOf(e.Key), r.keyOf(e.Next)
		switch {
		case key == nil: // enterEnding refuses it.
		case key.endedBy != nil || named[key]:
			r.violate("ended key", "slice %d ends %v a second time", s.head.Number, key)
		case key.account() != e.Account:
			r.violate("two accounts", "in slice %d, %v of account %.8s acts for account %.8s", s.head.Number, key, key.account(), e.Account)
		case next != nil && (next.namedIn() > 0 || named[next]):
			r.violate("two accounts", "slice %d gives %v to account %.8s, and the log has it in another", s.head.Number, next, e.Account)
		}
		named[key], named[next] = true, true
	}
	for _, record := range s.Change.Records {
		copies := r.copiesIn(proposal, record)
		if at := r.byID[record.ID]; at != nil && copies != nil && !slices.ContainsFunc(copies, func(it seal.Item) bool { return r.wrongWithSigner(at, it) == "" }) {
			r.auditSigner(s, at, copies[0])
		}
	}
}

// copiesIn returns the items of which a record may be. Their signers can differ.
func (r *run) copiesIn(proposal *apply.Proposal, record apply.Record) (copies []seal.Item) {
	for _, sealed := range proposal.Seals {
		if parcel := r.parcels[sealed.Parcel.Name]; parcel != nil && parcel.Door == record.Door {
			copies = append(copies, slices.DeleteFunc(slices.Clone(parcel.Items), func(it seal.Item) bool { return it.ID != record.ID })...)
		}
	}
	return copies
}

// wrongWithSigner says why a request's first entry, or a revocation, may not rest on the key that signed it, or returns "".
func (r *run) wrongWithSigner(s *site, it seal.Item) string {
	switch key := r.signedBy(s, it.Request); {
	case key == nil || len(s.entries) > 0:
	case key.endedBy != nil:
		return fmt.Sprintf("%v, which slice %d ended", key, key.endedBy.slice)
	case !r.keyOf(s.Account).leadsTo(key):
		return fmt.Sprintf("%v, which never followed the key that made the order", key)
	}
	return ""
}

// auditSigner checks an item that the ledger is about to take.
func (r *run) auditSigner(s *slice, at *site, it seal.Item) {
	switch key, wrong := r.signedBy(at, it.Request), r.wrongWithSigner(at, it); {
	case wrong != "":
		r.violate("ended key", "slice %d takes %v, signed by %s", s.head.Number, at, wrong)
	case key != nil && key.endedBy != nil:
		r.count("entries mended after their key's end")
	case key != r.keyOf(at.Account):
		r.count("orders finalized by a later key")
	}
}

// enterEnding adds an ending to the ledger, and checks that it is its owner's.
func (r *run) enterEnding(s *slice, it seal.Item, record ending.Record) {
	word := r.wordIn(it)
	if word == nil || record.Account != word.account || r.keyOf(record.Key) != word.key || r.keyOf(record.Next) != word.next {
		r.violate("ending", "slice %d ends the key %.8s, and its owner has not signed that", s.head.Number, record.Thumbprint)
		return
	}
	r.tracef("slice %d ends %v of account %.8s, for %v", s.head.Number, word.key, word.account, word.next)
	if word.slice, word.key.endedBy = s.head.Number, word; word.next != nil {
		r.count("key changes")
		word.next.takenBy = word
	} else {
		r.count("accounts deactivated")
	}
	r.rob(word)
}

// auditEndingsAnswer checks that what an honest door tells the owner of an ending is so in a signed slice.
func (r *run) auditEndingsAnswer(u *pursuit, a slicer.Answer) {
	word, door := u.site.word, u.door.number
	first, signed := word.key.endedBy, func(slice uint64) bool { return slice > 0 && r.mayBePublished(r.slice(slice)) }
	won := first != nil && first.account == word.account && first.next == word.next
	switch {
	case a.Stage == slicer.Granted && (!won || first.slice > a.Signed.Number || !r.isPublished(a.Signed)):
		r.violate("acknowledged", "door %d confirms the end of %v by slice %d, which does not have it", door, word.key, a.Signed.Number)
	case a.Stage == slicer.Granted:
		r.count("endings confirmed")
	case a.Obstacle == nil:
	case errors.Is(a.Obstacle, ending.ErrEnded) && !won && first != nil && signed(first.slice),
		errors.Is(a.Obstacle, ending.ErrTaken) && !won && word.next != nil && signed(cmp.Or(word.next.takenBy, word.next.endedBy, new(lastWord)).slice),
		errors.Is(a.Obstacle, ending.ErrOtherAccount) && word.key.account() != word.account:
		r.count("endings that lost a race")
	default:
		r.violate("rejected", "door %d refuses the end of %v, for %v: %v", door, word.key, word.next, a.Obstacle)
	}
}

// A callStart is when a call began, and the last slice whose endings may have been confirmed by then.
type callStart struct {
	at        time.Duration
	published uint64
}

func (r *run) callStart() callStart {
	slice := r.published
	for slice > 0 && r.now-r.slice(slice).publishedAt < account.LeaseTime {
		slice--
	}
	return callStart{r.now, slice}
}

// auditServed checks an honest door's word that a key acts for an account. A key that the log takes stops being its own account, and that is its only move.
func (l *life) auditServed(key *accountKey, id string, since callStart) {
	r := l.run
	if !l.honest() {
		return
	}
	taken := key.takenBy != nil && key.takenBy.slice <= since.published
	switch {
	case key.endedBy != nil && key.endedBy.slice <= since.published:
		r.violate("ended key", "door %d lets %v act, after slice %d has ended it", l.number, key, key.endedBy.slice)
	case id != key.account() && (id != key.Thumbprint || taken):
		r.violate("two accounts", "door %d lets %v act for account %.8s, and the log has it in %.8s", l.number, key, id, key.account())
	}
}

// auditRefused checks an honest door's word that a key does not act for an account, of which the owner has heard.
func (l *life) auditRefused(key *accountKey, id string, since callStart) {
	r, h := l.run, l.run.subscriberOf(id)
	if h == nil {
		return
	}
	began := key == h.first && key.takenBy == nil && h.confirmedAt != 0 && h.confirmedAt < since.at && !r.hasForgotten(h.confirmedAt)
	given := key.takenBy != nil && key.takenBy.account == h.id && key.takenBy.slice <= since.published
	if l.honest() && key.endedBy == nil && (began || given) {
		r.violate("account", "door %d does not let %v act for its account %.8s", l.number, key, h.id)
	}
}

// auditRegistration checks that a quorum may have an account which an honest door has just confirmed.
func (r *run) auditRegistration(h *subscriber) {
	var holders policy.Set
	for _, p := range r.processes {
		if record, _ := p.accounts.Record(h.id); record.Key != nil || !p.honest() || p.forgotAt != 0 { // It is in memory.
			holders = holders.With(p.number)
		}
	}
	if holders.Len() < r.policy.Quorum {
		r.violate("account", "account %.8s is confirmed, and only %v have it", h.id, holders)
	}
}
