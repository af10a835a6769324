package issuertest

import (
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A slicedLog is a log of format 3, whose store has only the closed batches.
type slicedLog struct {
	*policytest.CA
	signed []window.Cosignature // on the open batch's slices
}

// slice enters a request, and gives it its standalone certificate. It needs mu.
func (i *Issuer) slice(r *record) {
	index := i.sliced.Frontier().Size()
	r.status.Certificate = i.sliced.Slice(policytest.Subject{Key: r.request.Key, Names: r.request.Names, Validators: validators(r)})[0]
	batch := i.sliced.Last.Batch
	r.status.State, r.status.Batch = api.Included, &batch
	r.status.Entries = []api.Entry{{Batch: batch, Index: index, Validators: validators(r)}}
	i.sliced.signed = append(i.sliced.signed, i.sliced.SignSlice(slices.Collect(validators(r).All())...).Cosignatures()...)
	close(i.changed)
	i.changed = make(chan struct{})
}

// closeSlices is Publish in format 3.
func (i *Issuer) closeSlices(signers policy.Set) {
	open := i.sliced.Frontier()
	if i.revoked == nil {
		i.sliced.Issue()
	} else {
		i.sliced.Revoke(i.revoked)
	}
	var builder bundle.Builder
	var bundles []bundle.Bundle
	for index := open.Start(); index < open.Size(); index++ {
		if builder.Add(i.sliced.Entry(index)); (index+1)%bundle.Width == 0 || index+1 == open.Size() {
			bundles = append(bundles, builder.Finish())
		}
	}
	w := i.sliced.Window
	check(i.t, i.Store.StageRevocations(w.Number, i.revoked))
	check(i.t, i.Store.KeepEdge(w.Number, open.Before()))
	check(i.t, i.Store.Stage(w, bundles))
	i.sign(w, signers)
	check(i.t, i.Store.Cosign(i.sliced.signed...))
	i.revoked, i.sliced.signed = nil, nil
}
