package upgrade

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// commitSize is about how many holds are synced at once.
const commitSize = 4096

// openHeld opens the holdings, and the first time fills them from the earlier log. There are none in a log that
// no earlier release has run, and none once their outcomes have had their time.
func (u *Upgrade) openHeld(b *beginning) error {
	dir, old := u.path(heldFolder), u.earlier.Load()
	if ok, err := exists(dir); err != nil || !ok && old == nil && (b.Batch == 0 || u.isForgotten(b.Batch)) {
		return err
	}
	u.wait("reading the requests that were held")
	if err := u.Disk.MakeDir(dir, 0o700); err != nil {
		return err
	}
	held := &holdings{folder: wal.DirOn(u.Disk, dir), faults: u.Log.Policy().Faults(), quorum: u.Log.Policy().Quorum}
	if err := held.open(); err != nil {
		return err
	}
	u.debt.waited.Store(int64(held.waited))
	if u.held.Store(held); held.whole || old == nil {
		return nil
	}
	e := &owedRequests{Upgrade: u, old: old, first: b.Batch, parcels: map[mtc.Hash]policy.Set{}, heard: map[request.ID]*hold{}}
	if err := cmp.Or(e.readLanes(), e.readList(b)); err != nil {
		return err
	}
	if err := e.takeParcels(held); err != nil {
		return err
	}
	u.Logger.Info("took over the requests that were held", "requests", len(held.all())/idSize)
	held.whole, held.amendment = true, e.amendment
	return held.log.Commit([]wal.Entry{{Tag: tagWhole, Data: e.amendment}})
}

// owedRequests is what an earlier log has of the requests that may be owed an outcome. A receipt
// promised one by the batch after its own, so they are in the lanes from the last window's on, or its list carries them.
type owedRequests struct {
	*Upgrade
	old   *earlier
	first uint64 // batch in format 3

	parcels   map[mtc.Hash]policy.Set // their holders
	heard     map[request.ID]*hold    // verdicts; a state other than Waiting is a final outcome
	amendment []byte
}

func (e *owedRequests) of(id request.ID) *hold {
	if e.heard[id] == nil {
		e.heard[id] = &hold{id: id}
	}
	return e.heard[id]
}

// hearYes takes a yes that was given in a batch. It is void if the operator has new keys, since the old may have been stolen.
func (e *owedRequests) hearYes(id request.ID, operator int, given uint64, checked int64) {
	p := e.old.policy
	for q := p.At(e.first); q.First() > given; q = q.Previous() {
		if q.Rekeyed().Has(operator) {
			return
		}
	}
	h := e.of(id)
	if h.hear(operator, request.Verdict{}); operator == e.Self {
		h.checked = max(h.checked, cmp.Or(checked, p.Opening(id.Batch()).Unix()))
	}
}

func (e *owedRequests) readLanes() error {
	for _, stored := range e.old.records {
		if stored.Batch+1 < e.first {
			continue
		}
		body, err := e.old.read(stored.Key)
		if err != nil {
			return err
		}
		c, err := lane.ParseRecord(e.old.policy, body)
		if err != nil {
			return errors.Join(wal.ErrDamaged, err)
		}
		for _, parcel := range c.Holds {
			e.parcels[parcel.Name] = e.parcels[parcel.Name].With(c.Operator)
		}
		for _, id := range c.Yes {
			e.hearYes(id, c.Operator, c.Batch, c.Checked)
		}
		for _, no := range c.No {
			e.of(no.ID).hear(c.Operator, no.Verdict)
		}
		if c.Operator == e.Self && c.Amendment != nil {
			e.amendment = c.Amendment
		}
	}
	return nil
}

// readList reads the last window's outcomes, if this operator had decided it. If not, the archive will tell what has one.
func (e *owedRequests) readList(b *beginning) error {
	if b.window == nil || e.old.decided == nil || e.old.decided.Hash() != b.Window {
		return nil
	}
	signers := e.Log.Signers(b.window.Number)
	for _, name := range b.header.PageNames {
		body, err := e.old.read(name)
		if errors.Is(err, wal.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		page, err := tally.ParsePage(e.old.policy, body)
		if err != nil {
			return errors.Join(wal.ErrDamaged, err)
		}
		for line := range page.Len() {
			e.readLine(b.header, page.Outcome(line), signers)
		}
	}
	return nil
}

func (e *owedRequests) readLine(list *tally.Header, o tally.Outcome, signers policy.Set) {
	if short := o.State == tally.Included && (o.Yes&signers).Len() < e.old.policy.Quorum; !short && o.State != tally.Waiting {
		e.of(o.ID).state = o.State
		return
	}
	e.parcels[o.Parcel] |= 0 // It is read, whoever holds it.
	for operator := range o.Yes.All() {
		if o.FirstChance {
			e.hearYes(o.ID, operator, list.Batch, list.Checked[operator])
		} else {
			e.hearYes(o.ID, operator, o.ID.Batch(), 0)
		}
	}
	for _, no := range o.No {
		if h := e.of(o.ID); !h.objectors().Has(no.Operator) {
			h.hear(no.Operator, no.Verdict)
		}
	}
}

func (e *owedRequests) takeParcels(held *holdings) error {
	taken := map[request.ID]*hold{}
	flush := func() error {
		defer clear(taken)
		return held.put(slices.Collect(maps.Values(taken))...)
	}
	// A request may be in several. The copy that stays is one whose proof an honest holder has checked, if any is.
	for _, sound := range []bool{false, true} {
		for name, holders := range e.parcels {
			if e.isVouched(holders) != sound {
				continue
			}
			err := e.takeParcel(name, taken)
			if err == nil && len(taken) >= commitSize {
				err = flush()
			}
			if err != nil {
				return err
			}
		}
	}
	return flush()
}

// isVouched reports whether an honest operator is among some.
func (e *owedRequests) isVouched(some policy.Set) bool {
	return some.Has(e.Self) || some.Len() > e.old.policy.Faults()
}

func (e *owedRequests) takeParcel(name mtc.Hash, taken map[request.ID]*hold) error {
	body, err := e.old.read(name)
	if err != nil && !errors.Is(err, wal.ErrNotFound) {
		return err
	}
	parcel, _ := lane.ParseParcel(body) // A liar's lane can name anything.
	for _, encoded := range parcel {
		r, err := request.Parse(encoded)
		if err != nil {
			continue
		}
		id := r.ID(e.old.policy)
		h := *cmp.Or(e.heard[id], &hold{id: id})
		if h.Request, h.holders, h.inherited = r, h.holders|e.parcels[name], true; h.state == tally.Waiting && e.isVouched(h.holders) {
			taken[id], e.of(id).holders = &h, h.holders
		}
	}
	return nil
}
