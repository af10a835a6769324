package slicer

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A disk is all that an actor has synced. It is the Archive.
type disk struct {
	wal        []Write
	steps      map[uint64]Step
	openings   map[uint64][]byte // by the batch that closed
	windows    map[uint64]*window.Signed
	stamps     map[request.ID]uint64
	keptOrders map[seal.KeptOrder]*request.Request
	endings    *endingtest.Store
	leaps      int
	tiles      map[uint64][]apply.Record // only where a test puts them
	before     map[uint64]mtc.Hash       // the chain before each of those, unless it is the first of its batch
	gap        apply.Gap                 // likewise
	unindexed  bool                      // no request is ever found, which is right if each comes once
	wholeFrom  uint64                    // the first batch that is neither leapt over nor dropped
}

func newDisk() *disk {
	return &disk{endings: new(endingtest.Store), steps: map[uint64]Step{}, openings: map[uint64][]byte{}, windows: map[uint64]*window.Signed{}, stamps: map[request.ID]uint64{}, keptOrders: map[seal.KeptOrder]*request.Request{}}
}

func (d *disk) backup() *disk {
	return &disk{endings: d.endings.Clone(), wal: slices.Clone(d.wal), steps: maps.Clone(d.steps), openings: maps.Clone(d.openings), windows: maps.Clone(d.windows), stamps: maps.Clone(d.stamps), keptOrders: maps.Clone(d.keptOrders)}
}

func (d *disk) Head(slice uint64) (*window.Slice, error) {
	if step, ok := d.steps[slice]; ok {
		return step.After.Head(), nil
	}
	return nil, nil
}

func (d *disk) Change(slice uint64) ([]byte, error) {
	if step, ok := d.steps[slice]; ok {
		return step.Change.Marshal(), nil
	}
	return nil, nil
}

func (d *disk) Closing(batch uint64) (*window.Signed, []byte, error) {
	return d.windows[batch], d.openings[batch], nil
}

func (d *disk) Tile(number uint64) (before mtc.Hash, _ []apply.Record, _ error) {
	return d.before[number], d.tiles[number], nil
}

func (d *disk) Endings(from, to uint64, size int) (ending.Page, error) {
	l, err := ending.Open(nil, d.endings) // Reading hashes nothing.
	if err != nil {
		return ending.Page{}, err
	}
	return l.Page(from, to, size)
}

func (a *actor) table() *ending.Log {
	l, err := ending.Open(a.founding, a.endings)
	a.check(err)
	return l
}

// Grants has only a batch's first page, and only while its slices are kept.
func (d *disk) Grants(batch, _ uint64) (run apply.GrantRun, _ error) {
	for _, slice := range slices.Sorted(maps.Keys(d.steps)) {
		if change := d.steps[slice].Change; change.Batch == batch {
			run.Grants = append(run.Grants, change.Grants()...)
		}
	}
	return run, nil
}

func (d *disk) Gap() apply.Gap                              { return d.gap }
func (d *disk) Window(batch uint64) (*window.Signed, error) { return d.windows[batch], nil }

func (d *disk) Fill(_, left apply.Gap, _ *apply.Page) error {
	d.gap = left
	return nil
}

// find returns what the log has of a request for a certificate, or whether it has a revocation.
func (d *disk) find(id request.ID) (entries []Entry, granted bool) {
	if d.unindexed {
		return nil, false
	}
	for _, slice := range slices.Sorted(maps.Keys(d.steps)) {
		change := d.steps[slice].Change
		for _, r := range change.Records {
			for i, e := range entries {
				entries[i].Revoked = e.Revoked || r.Revoked.HasIndex(e.Index)
			}
			if granted = granted || r.ID == id && r.Revoked != nil; r.ID == id && r.Revoked == nil {
				entries = append(entries, Entry{Batch: change.Batch, Index: r.Index, Door: r.Door, Validators: r.Validators})
			}
		}
	}
	return entries, granted
}

func (a *actor) perform(task Task) {
	switch t := task.(type) {
	case *Prepare:
		a.prepare(t)
	case *Examine:
		a.examine(t)
	case *Inherit:
		a.inherit(t)
	case *Append:
		a.append(t)
	case *Sign:
		a.sign(t)
	case *Publish:
		for _, h := range t.Heads {
			if h.Window != nil {
				a.windows[h.Batch] = &window.Signed{Window: h.Window, Signatures: h.Signatures}
			}
		}
	case *Follow:
		a.windows[t.Signed.Number], a.openings[t.Signed.Number] = t.Signed, t.Opening
		a.leaps, a.wholeFrom = a.leaps+1, t.Signed.Number+1
	case *Recall:
		a.check(t.Run(a.disk))
	case *Compare:
		a.check(t.Run(a.disk))
	case *Backfill:
		a.check(t.Run(a.disk))
	case *CopyEndings:
		a.check(t.Run(a.table()))
	case *Prune:
		a.wal = slices.DeleteFunc(a.wal, func(w Write) bool { return w.Until < t.Below })
	case *Accuse:
		a.proofs = append(a.proofs, evidence.New(t.First, t.Second))
	}
}

// oldestOrder lets an order last for some batches, or only for its lifetime.
func (a *actor) oldestOrder() uint64 {
	if a.orderLife == 0 {
		return math.MaxUint64
	}
	return back(a.machine.state.Batch(), a.orderLife)
}

func (a *actor) prepare(t *Prepare) {
	for slice := range a.steps {
		t.Slice = max(t.Slice, slice)
	}
	for i := range t.Items {
		it := &t.Items[i]
		if it.Held = a.held[it.ID]; it.OnlyHeld && !it.Held {
			continue
		}
		if ending.Is(it.Request) {
			it.Obstacle = ending.Judge(a.table().At(t.Endings), ending.Of(it.Request))
			continue
		}
		if stamp, ok := a.stamps[it.ID]; ok {
			it.Stamp = stamp
		} else if it.Request.Method == request.ACME {
			a.stamps[it.ID] = it.Stamp
		}
		it.Entries, it.Granted = a.find(it.ID)
		it.Partial = it.Request.Batch < a.wholeFrom && it.Request.Batch < a.oldestOrder()
	}
	t.OldestOrder = a.oldestOrder()
}

func (a *actor) examine(t *Examine) {
	if a.summary().Recovering {
		a.Fatalf("operator %d examines a parcel before it has recovered", a.number)
	}
	yes := verdict.Yes(cmp.Or(a.checkedAt, t.Clock))
	for i, parcel := range t.Parcels {
		for j, it := range parcel.Items {
			entries, granted := a.find(it.ID)
			facts := verdict.Facts{Now: t.Clock, Unexpired: it.Request.Batch >= a.oldestOrder(), Proof: yes, Rules: yes, Account: yes, Pass: yes, Indexed: true, Granted: granted, Entries: t.Entries(entries)}
			if facts.Held, facts.HeldStamp = a.held[it.ID], it.Request.Batch; t.OnlyHeld && !facts.Held {
				continue
			}
			a.addEndings(t, it, &facts)
			if !a.refuses.Yes() && cmp.Or(a.refusesOnly, it.ID) == it.ID {
				if facts.Pass = verdict.Of(a.refuses); it.IsEnding() {
					facts.Account = facts.Pass
				}
			}
			t.Verdicts[i][j] = verdict.Decide(t.Policy, parcel.Ref, it, facts)
		}
	}
}

func (a *actor) addEndings(t *Examine, it seal.Item, f *verdict.Facts) {
	var err error
	if table := a.table().At(t.Endings); it.IsEnding() {
		err = ending.Judge(table, ending.Of(it.Request))
		f.Obstacle = err
	} else {
		signer, _ := request.Thumbprint(it.Request.Account)
		f.SignersEnding, err = table.Ended(signer)
	}
	f.Indexed = !errors.Is(err, ending.ErrNotCopied)
}

func (a *actor) append(t *Append) {
	for _, step := range t.Steps {
		a.check(a.table().Append(ending.Page{Before: step.Before.Endings(), Records: step.Change.Endings}))
		if w := step.Before.Window(); w != nil && w.Format == window.Format3 && a.windows[w.Number] == nil {
			a.Fatalf("operator %d appends to batch %d before it has published the last", a.number, step.Change.Batch)
		}
		if a.steps[step.Change.Number] = step; step.Closes() {
			a.openings[step.Change.Batch] = step.After.Opening()
		}
	}
	a.wholeFrom = max(a.wholeFrom, t.Horizon)
	maps.DeleteFunc(a.steps, func(_ uint64, s Step) bool { return s.Change.Batch < t.Horizon })
	maps.DeleteFunc(a.openings, func(closed uint64, _ []byte) bool { return closed < t.Horizon })
}

// hasDecided reports whether the write-ahead log has the decision of a head, or a quorum's signatures on one whose entries are stored.
func (a *actor) hasDecided(head *window.Slice) bool {
	for _, w := range slices.Backward(a.wal) {
		if m, err := message.ParseSliced(a.newest, w.Raw); err == nil {
			outcome, decided := m.Body.(*message.Outcome)
			signed, published := m.Body.(*window.SignedSlice)
			if _, stored := a.steps[head.Number]; decided && outcome.Head == head.Hash() || published && *signed.Slice == *head && (stored || a.windows[head.Batch] != nil) {
				return true
			}
		}
	}
	return false
}

// sign checks that the disk has the decision.
func (a *actor) sign(t *Sign) {
	number, hash := t.Head.Number, t.Head.Hash()
	if other, ok := a.heads[number]; ok && other != hash {
		a.Fatalf("slice %d has two heads", number)
	}
	a.heads[number] = hash
	if !a.hasDecided(t.Head) {
		a.Fatalf("operator %d signs slice %d before it has synced the decision", a.number, number)
	}
	_, key := policytest.KeysIn(t.Head.Under(t.Policy), a.number).Signers()
	var err error
	t.Signature, err = window.SignSlice(t.Policy, t.Head, a.number, key, t.At)
	a.check(err)
}

// certificate builds the standalone certificate of an answer from the actor's log, and verifies it.
func (a *actor) certificate(answer Answer) *mtc.Certificate {
	a.Helper()
	var leaves []mtc.Hash
	var entry, key []byte
	for _, slice := range slices.Sorted(maps.Keys(a.steps)) {
		step := a.steps[slice]
		for uint64(len(leaves)) < step.Before.Size() {
			leaves = append(leaves, mtc.NullRoot(0))
		}
		for _, e := range step.After.Entries() {
			if uint64(len(leaves)) == answer.Entry.Index {
				entry = e
			}
			leaves = append(leaves, mtc.LeafHash(e))
		}
		for _, r := range step.Change.Records {
			if r.ID == answer.ID {
				key = r.Request.Key
			}
		}
	}
	c, err := mtc.CertificateOf(entry, key, answer.Entry.Index)
	a.check(err)
	path, err := mtc.NewTree(leaves).Nodes().Path(c.Index, 0, answer.Signed.Size)
	a.check(err)
	der, err := answer.Signed.Standalone(a.newest, c, path)
	a.check(err)
	c, err = mtc.ParseCertificate(der)
	a.check(err)
	a.check(window.VerifyStandalone(a.newest, c))
	return c
}

// forge returns a message as if an operator had sent it.
func (c *cast) forge(from, to int, kind message.Kind, body interface{ Marshal() []byte }) {
	c.mail = append(c.mail, letter{from, to, frame(kind, body)})
}
