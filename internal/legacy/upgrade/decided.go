package upgrade

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// The earlier release may have decided a batch after this operator left it, and not published it. The signatures
// of f+1 show that decision. But a signature also vouches for each entry that names its signer, and f+1 must not be
// enough to forge one. So the operator first checks the batch against its log and its own yeses.

var errPublished = errors.New("the log has that window")

// serveDecided gives the window that this operator has signed, and the header of the outcome list before it.
func (u *Upgrade) serveDecided(out http.ResponseWriter, _ *http.Request) {
	if w := u.decided.Load(); w != nil {
		answer := word{window: w.Marshal()}
		if last, err := u.Log.Window(w.Number - 1); err == nil {
			answer.header = u.headerOf(last.Window)
		}
		_, _ = out.Write(answer.marshal()) // The peer asks again.
	}
}

// serveStaged gives that window's batch: its outline, and a frame for each bundle.
func (u *Upgrade) serveStaged(out http.ResponseWriter, _ *http.Request) {
	if w := u.decided.Load(); w != nil {
		_ = u.Log.WriteStaged(out, w) // The peer asks another.
	}
}

// joinDecision stages the batch that a peer has decided, if it follows last, which is nil before
// batch 0, and this operator may sign it. It takes the signatures that peers have shown.
func (u *Upgrade) joinDecision(ctx context.Context, peer int, old *earlier, last *window.Signed, shown [][]byte) (*window.Signed, error) {
	told, err := u.ask(ctx, peer, pathDecided)
	if err != nil {
		return nil, err
	}
	p := u.Log.Policy()
	w, err := window.Parse(p, told.window)
	if err != nil {
		return nil, err
	}
	if w.Number < u.Log.Count() {
		return nil, errPublished
	}
	signed := &window.Signed{Window: w}
	for _, encoded := range shown {
		if s, err := window.ParseSignature(encoded); err == nil && s.Verify(p, w) == nil {
			signed = signed.Merge(s)
		}
	}
	if w.Format >= window.Format3 || signed.Signers().Len() <= p.Faults() {
		return nil, errors.New("too few have signed the window")
	}
	edge, err := edgeBefore(p, w, last, told.header)
	if err := errors.Join(err, w.CheckKnown(p)); err != nil {
		return nil, err
	}
	bundles, err := u.fetchStaged(ctx, peer, old, w, edge)
	if err != nil {
		return nil, err
	}
	return signed, u.Log.Stage(w, bundles)
}

// edgeBefore fails unless w is the next window after last, whose outcome list has that header.
func edgeBefore(p *policy.Policy, w *window.Window, last *window.Signed, header []byte) (mtc.Edge, error) {
	if last == nil && w.Number == 0 {
		return mtc.Edge{}, nil
	} else if last == nil || w.Number != last.Number+1 {
		return mtc.Edge{}, fmt.Errorf("window %d is not the log's next", w.Number)
	}
	b, err := beginningOf(p, pledge.After(last.Window), &word{window: last.Window.Marshal(), header: header})
	if err != nil {
		return mtc.Edge{}, err
	}
	return b.header.Edge, w.Extends(last.Window)
}

func (u *Upgrade) fetchStaged(ctx context.Context, peer int, old *earlier, w *window.Window, edge mtc.Edge) (bundles []bundle.Bundle, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	body, err := u.open(ctx, peer, pathStaged, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	encoded, unread := io.ReadAll(io.LimitReader(body, int64(bundle.OutlineSize(w.Head()))))
	outline, err := bundle.ParseOutline(w.Head(), encoded)
	if err := errors.Join(unread, err); err != nil {
		return nil, err
	}
	if _, err := w.Append(edge, outline.Full, outline.Last); err != nil {
		return nil, err
	}
	passed, err := u.subjectsPassed(old, w.Number)
	if err != nil {
		return nil, err
	}
	var decoder bundle.Decoder
	for i := range bundle.Count(w.Head()) {
		data, err := bundle.ReadFrame(body, new(bytes.Buffer))
		if err != nil {
			return nil, err
		}
		contents, err := decoder.Open(outline, i, data)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(contents.Entries, func(entry []byte) bool { return !u.vouchesFor(entry, w.Number, passed) }) {
			return nil, errors.New("an entry names this operator, which has no record of its yes")
		}
		bundles = append(bundles, new(bundle.Builder).Encode(contents.Entries))
	}
	return bundles, nil
}

func subjectName(key mtc.Hash, names []string) string { return fmt.Sprintf("%v %q", key, names) }

// subjectsPassed returns, by subjectName, those of the requests to which the earlier release has said yes here.
func (u *Upgrade) subjectsPassed(old *earlier, batch uint64) (map[string][]byte, error) {
	passed := map[string][]byte{}
	yeses, parcels := map[request.ID]bool{}, map[mtc.Hash]bool{}
	for _, stored := range old.records {
		body, err := old.read(stored.Key)
		if err != nil {
			return nil, err
		}
		c, err := lane.ParseRecord(old.policy, body)
		if err != nil {
			return nil, err
		}
		for _, parcel := range c.Holds {
			parcels[parcel.Name] = true
		}
		for _, id := range c.Yes {
			yeses[id] = yeses[id] || c.Operator == u.Self && c.Batch <= batch
		}
	}
	for name := range parcels {
		body, _ := old.read(name) // A liar's lane can name anything.
		parcel, _ := lane.ParseParcel(body)
		for _, encoded := range parcel {
			if r, err := request.Parse(encoded); err == nil && r.Revocation == nil && yeses[r.ID(old.policy)] {
				passed[subjectName(sha256.Sum256(r.Key), r.Names)], _ = mtc.AppendSubject(nil, r.Key, r.Names) // nil if it is unfit
			}
		}
	}
	return passed, nil
}

func (u *Upgrade) vouchesFor(entry []byte, batch uint64, passed map[string][]byte) bool {
	e, err := mtc.ParseEntry(entry)
	if err != nil || e.Null || e.Validators != 0 && !policy.Set(e.Validators).Has(u.Self) {
		return err == nil
	}
	subject := passed[subjectName(e.KeyHash, e.Names)]
	return subject != nil && bytes.Equal(entry, u.Log.Policy().Template(batch).AppendEntry(nil, subject, e.Validators))
}
