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

func newSlicedLog(template policy.Policy) *slicedLog {
	l := &slicedLog{CA: policytest.NewCA(template)}
	l.Format = window.Format3
	return l
}

// slice enters requests that have the same validators, who sign it. It needs mu.
func (i *Issuer) slice(records []*record) {
	first, by := i.sliced.Frontier().Size(), validators(records[0])
	subjects := make([]policytest.Subject, len(records))
	for n, r := range records {
		subjects[n] = policytest.Subject{Key: r.request.Key, Names: r.request.Names, Validators: by}
	}
	certificates := i.sliced.Slice(subjects...)
	signed := i.sliced.SignSlice(slices.Collect(by.All())...)
	for n, r := range records {
		entry := api.Entry{Batch: signed.Batch, Index: first + uint64(n), Validators: by}
		path, err := i.sliced.Nodes().Path(entry.Index, 0, signed.Size)
		check(i.t, err)
		r.status.State, r.status.Batch, r.status.Entries = api.Included, &entry.Batch, []api.Entry{entry}
		r.status.Inclusion = &api.Inclusion{Entry: entry, Path: path, Slice: signed}
		if i.Policy.Instant {
			r.status.Certificate = certificates[n]
		}
	}
	if i.Policy.Instant {
		i.sliced.signed = append(i.sliced.signed, signed.Cosignatures()...)
	}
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
