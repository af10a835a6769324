package originstest

import (
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Outcomes returns the archive's folder.
func (s *Script) Outcomes() string { return filepath.Join(s.Data, archive.Folder) }

// Earlier publishes and archives a batch of format 1 or 2 with one entry, and returns its index. No slice may precede it.
func (s *Script) Earlier(format window.Format, r *request.Request) uint64 {
	p, batch, id, last := s.Policy, s.State.Batch(), r.ID(s.Policy), s.State.Window()
	subject, err := mtc.AppendSubject(nil, r.Key, r.Names)
	s.must(err)
	b := new(bundle.Builder).Encode([][]byte{p.Template(batch).AppendEntry(nil, subject, uint64(p.Members()))})
	edge, head := format.AppendBatch(s.State.Frontier().Before(), nil, b.Leaves)
	header := tally.Header{Format: format, Batch: batch, Edge: edge}
	if last != nil {
		header.Previous = last.Outcomes
	}
	outcome := tally.Outcome{ID: id, State: tally.Included, FirstChance: s.entries[id] == nil}
	outcome.Yes = p.Members()
	list, author := tally.NewList(p, header, []tally.Outcome{outcome}), history.Author{Policy: p}
	for number := range p.Members().All() {
		author.Keys = append(author.Keys, policytest.Keys(number, 0))
	}
	w := format.Next(p, last, head, edge, mtc.Hash{}, list.Name)
	s.must(os.MkdirAll(s.Outcomes(), 0o700))
	s.must(archive.Write(s.Outcomes(), p, list, []*request.Request{r}))
	s.must(author.Publish(s.Store, w, []bundle.Bundle{b}, p.Members()))
	s.State = apply.After(p, w, edge, 0)
	s.note(id, head.Start)
	return head.Start
}
