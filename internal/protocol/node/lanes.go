package node

import (
	"maps"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// lanes has everyone's lanes, and this operator's work on the parcels in them.
type lanes struct {
	*env
	*lane.Pool
	signer *signer

	parcels map[mtc.Hash]*parcel // one for each in the pool
	closed  uint64               // how many batches this operator has reported, or more
	rations *ration.Ledger
	desks   [policy.MaxOperator + 1]desk // by source
}

// A parcel is this operator's work on a lane.Parcel.
type parcel struct {
	*lane.Parcel
	holders policy.Set
	owedAt  time.Time // when it was seen to have f+1 of those; zero if a recovery showed that
	payer   payer

	hasOrder bool // some request of it is a finalized ACME order

	// requests is kept from arrival until they are with the validator, or it is shelved.
	// Once they are proven, it has nil for each whose proof is bad.
	requests []*request.Request
	weights  []uint8 // of the requests, if they were dropped before their checks began
	proofs   proofState
	vetted   bool     // it has been put in its door's vetting
	siftedIn *vetting // the line of the sifting that it waits in, if any
	wanted   bool     // its requests are to be validated, and are not yet

	heldTo  uint64    // the first lane after this operator's last hold
	askedTo time.Time // zero unless it is in intake.asked
	offer   *offer
}

func newLanes(e *env, s *signer) *lanes {
	wasTallied := func(id request.ID) bool { return s.history.Has(id) }
	pool := lane.NewPool(e.Policy, wasTallied)
	pool.Self = e.Self
	return &lanes{env: e, Pool: pool, signer: s, parcels: map[mtc.Hash]*parcel{}}
}

// own returns the batch whose lane this operator writes: the first that it has
// neither reported nor seen decided. A hold is thus always in time for a report.
func (l *lanes) own() uint64 { return max(l.signer.next(), l.closed) }

// unclosed returns the first batch that no honest operator is likely to have reported.
func (l *lanes) unclosed() uint64 { return max(l.Policy.OpenBatch(l.clock), l.own()) }

// reportable returns the tips that a report would name.
func (l *lanes) reportable() []*lane.Link { return l.Tips(l.signer.floor(), l.signer.next()) }

// isLive reports whether records of a batch are taken.
func (l *lanes) isLive(batch uint64) bool {
	return batch >= l.signer.floor() && batch <= l.signer.next()+1
}

// tipsOf returns the links that a report names, if it may and all are complete.
func (l *lanes) tipsOf(r *lane.Report) (tips []*lane.Link, ok bool) {
	for _, name := range r.Tips {
		link := l.Complete(name)
		if link == nil {
			return nil, false
		}
		tips = append(tips, link)
	}
	return tips, l.Admits(r)
}

func (l *lanes) hasData(r *lane.Report) bool {
	_, ok := l.tipsOf(r)
	return ok
}

// vouched reports whether an honest operator holds a parcel. It is then within its
// sender's quota, will be in a cut, and is worth validating.
func (l *lanes) vouched(p *parcel) bool { return p.holders.Has(l.Self) || l.hasHolders(p) }

func (l *lanes) hasHolders(p *parcel) bool { return p.holders.Len() > l.Policy.Faults() }

// prune drops what is below the floor, but for the parcels that keep asks for.
func (l *lanes) prune(keep func(*lane.Parcel) bool) {
	l.Prune(l.signer.floor(), keep)
	maps.DeleteFunc(l.parcels, func(name mtc.Hash, _ *parcel) bool { return l.Parcel(name) == nil })
}
