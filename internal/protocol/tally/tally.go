// Package tally turns a cut into a batch: which requests are included, which
// are rejected and which wait, and from that the entries and the window.
//
// [Run] is a pure function of the cut's lanes and the earlier outcome lists. It
// reads no clock and applies no rule about names or keys: whatever could differ
// between operators or releases is in their verdicts.
package tally

import (
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// Version is the policy's tally version that this package implements.
const Version = 1

// Input is all that the tally of one batch reads. None of it may change while
// the tally runs.
type Input struct {
	Policy    *policy.Policy // with the amendments that earlier windows have recorded, and no others
	Cut       mtc.Hash
	Reporters policy.Set
	Format    window.Format // that the cut calls for
	Time      int64         // the cut's, in Unix seconds
	Tips      []*lane.Link  // that the cut's reports name, in any order
	Tallied   lane.SlotSet  // the requests that an earlier outcome list has

	// Reload returns the contents of a shelved parcel, or nil if it cannot. It is called concurrently.
	Reload func(*lane.Parcel) *lane.Contents

	// The batch before; all nil for batch 0.
	Window   *window.Window
	Outcomes *List
	History  History                     // the lists that are kept, ending with Outcomes
	Carried  map[mtc.Hash]*lane.Parcel   // the parcels of its carried outcomes
	Signed   func(window.Signature) bool // checks a signature on Window
}

func (in *Input) batch() uint64 {
	if in.Window == nil {
		return 0
	}
	return in.Window.Number + 1
}

// Result is a batch, ready to be voted on.
type Result struct {
	Policy   *policy.Policy // Input.Policy, amended if Window records an amendment
	Window   *window.Window
	Bundles  []bundle.Bundle
	Outcomes *List
	Tallied  lane.SlotSet // Input.Tallied and the requests of Outcomes

	Revocations *revocation.List
}

// Run tallies a batch. It takes over in.Tallied. The cache saves time and has
// no effect on the result. That is nil if in.Reload has failed.
func Run(in *Input, cache *Cache) *Result {
	d := cache.decide(in)
	bundles, ok := cache.build(in, d.entries)
	if !ok || d.unread {
		return nil
	}

	format := in.format()
	header := Header{Format: format, Batch: in.batch(), Reporters: in.Reporters}
	amended := in.Policy
	if format == window.Format2 {
		amended, header.Unproven = d.amend()
		header.Time, header.Checked = in.Time, d.dates()
	}
	if in.Outcomes != nil {
		header.Previous, header.Edge = in.Outcomes.Name, in.Outcomes.Edge
	}
	outline := bundle.OutlineOf(bundles)
	var head mtc.Subtree
	header.Edge, head = format.AppendBatch(header.Edge, outline.Full, outline.Last)
	outcomes := newList(in.Policy, header, len(d.items), d.outcome)
	outcomes.addKeys(in.Policy, d.revoked.Keys())
	return &Result{
		Policy:   amended,
		Window:   format.Next(amended, in.Window, head, header.Edge, in.Cut, outcomes.Name).Revoking(d.revoked),
		Bundles:  bundles,
		Outcomes: outcomes,
		Tallied:  in.Tallied,

		Revocations: d.revoked,
	}
}

// Rehearse builds the entries that in would yield, only to fill the cache.
func Rehearse(in *Input, cache *Cache) {
	cache.build(in, cache.decide(in).entries)
}

// A Cache keeps the work of the last tally of a batch: its count of the verdicts,
// and its hashed and compressed bundles. After a rehearsal, only what came since
// is left to do at the close. The zero value is empty. A Cache serves one batch
// and one pool, and one tally at a time.
type Cache struct {
	count   *count
	entries []entry
	bundles []bundle.Bundle

	// Buffers. Fresh memory costs more than the work that fills it.
	items []item
	spare []entry
}
