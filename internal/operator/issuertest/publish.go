package issuertest

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// Publish settles the judged requests in the next batch, whatever the time,
// and has the given operators sign its window.
func (i *Issuer) Publish(signers policy.Set) {
	i.mu.Lock()
	defer i.mu.Unlock()
	var previous *window.Window
	var batch uint64
	if latest := i.Store.Latest(); latest != nil {
		previous, batch = latest.Window, latest.Number+1
	}
	included := i.settle(batch)
	if i.sliced != nil {
		i.closeSlices(signers)
		return
	}
	bundles := i.pack(batch, included)
	outline := bundle.OutlineOf(bundles)
	edge, head := window.Format2.AppendBatch(i.edge, outline.Full, outline.Last)
	for n, r := range included {
		r.status.Entries = []api.Entry{{Batch: batch, Index: head.Start + uint64(n), Validators: validators(r)}}
	}
	w := window.Format2.Next(i.Policy, previous, head, edge, mtc.Hash{}, mtc.Hash{}).Revoking(i.revoked)
	check(i.t, i.Store.StageRevocations(batch, i.revoked))
	i.edge, i.revoked = edge, nil
	check(i.t, i.Store.Stage(w, bundles))
	i.sign(w, signers)
}

// TakeBack adds to the revocation list of the next batch.
func (i *Issuer) TakeBack(list *revocation.List) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.revoked = revocation.Merge(i.revoked, list)
}

// Sign adds signatures to the newest window.
func (i *Issuer) Sign(signers policy.Set) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.sign(i.Store.Latest().Window, signers)
}

func (i *Issuer) sign(w *window.Window, signers policy.Set) {
	signed := &window.Signed{Window: w}
	for operator := range signers.All() {
		signature, err := window.Sign(i.Policy, w, operator, i.keys[operator-1].Cosign, time.Now())
		check(i.t, err)
		signed = signed.Merge(signature)
	}
	check(i.t, i.Store.Publish(signed))
	i.announce()
}

// settle gives each judged request its outcome, and returns those included.
func (i *Issuer) settle(batch uint64) (included []*record) {
	for _, r := range i.accepted {
		r.status.State, r.status.Batch = api.Rejected, &batch
		if validators(r).Len() >= i.Policy.Quorum {
			r.status.State = api.Included
			included = append(included, r)
		}
	}
	i.accepted = nil
	return included
}

func (i *Issuer) pack(batch uint64, included []*record) (bundles []bundle.Bundle) {
	var builder bundle.Builder
	template := i.Policy.Template(batch)
	for chunk := range slices.Chunk(included, bundle.Width) {
		for _, r := range chunk {
			subject, err := mtc.AppendSubject(nil, r.request.Key, r.request.Names)
			check(i.t, err)
			builder.Add(template.AppendEntry(nil, subject, uint64(validators(r))))
		}
		bundles = append(bundles, builder.Finish())
	}
	return bundles
}

func validators(r *record) (yes policy.Set) {
	for _, v := range r.status.Verdicts {
		if v.Yes {
			yes = yes.With(v.Operator)
		}
	}
	return yes
}
