package originstest

import (
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// Outcomes returns the archive's folder.
func (s *Script) Outcomes() string { return filepath.Join(s.Data, archive.Folder) }

// Earlier publishes and archives a batch of format 1 or 2 with one revocation, or with one entry, whose index it returns.
// No slice may precede it.
func (s *Script) Earlier(format window.Format, r *request.Request) uint64 {
	p, batch, id, last := s.Policy, s.State.Batch(), r.ID(s.Policy), s.State.Window()
	var bundles []bundle.Bundle
	var revoked *revocation.List
	state := tally.Revoked
	if r.Revocation != nil {
		revoked = r.Revocation.List
		s.must(s.Store.StageRevocations(batch, revoked))
	} else {
		subject, err := mtc.AppendSubject(nil, r.Key, r.Names)
		s.must(err)
		entry := p.Template(batch).AppendEntry(nil, subject, uint64(p.Members()))
		state, bundles = tally.Included, []bundle.Bundle{new(bundle.Builder).Encode([][]byte{entry})}
	}
	edge, head := format.AppendBatch(s.State.Frontier().Before(), nil, bundle.OutlineOf(bundles).Last)
	header := tally.Header{Format: format, Batch: batch, Edge: edge}
	if last != nil {
		header.Previous = last.Outcomes
	}
	outcome := tally.Outcome{ID: id, State: state, FirstChance: s.entries[id] == nil}
	outcome.Yes = p.Members()
	list, author := tally.NewList(p, header, []tally.Outcome{outcome}), history.Author{Policy: p}
	for number := range p.Members().All() {
		author.Keys = append(author.Keys, policytest.Keys(number, 0))
	}
	w := format.Next(p, last, head, edge, mtc.Hash{}, list.Name).Revoking(revoked)
	s.must(os.MkdirAll(s.Outcomes(), 0o700))
	s.must(archive.Write(s.Outcomes(), p, list, []*request.Request{r}))
	s.must(author.Publish(s.Store, w, bundles, p.Members()))
	s.State = apply.After(p, w, edge, 0)
	s.note(id, head.Start)
	return head.Start
}
