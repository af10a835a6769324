// Package tallytest tallies scripted batches, for tests.
package tallytest

import (
	"cmp"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A Script is one operator's tallies, on lanes that a test dictates. Its history goes
// through its encoding, as after a restart. Its methods panic on bad arguments.
type Script struct {
	Policy *policy.Policy
	Format window.Format
	// Absent are the operators whose signatures the next cut lacks.
	Absent policy.Set
	// Time is the Unix time of the next cut, and Checked that of its yeses. Zero is the close.
	Time, Checked int64
	// Stored has each parcel, header and page, as the write-ahead log would.
	Stored map[mtc.Hash][]byte

	pool    *lane.Pool
	history tally.History
	window  *window.Window
	holds   []lane.ParcelRef
	yes     [policy.MaxOperator + 1][]request.ID
}

// New returns a script in format 2.
func New(p *policy.Policy) *Script {
	s := &Script{Policy: p, Format: window.Format2, Stored: map[mtc.Hash][]byte{}}
	s.pool = lane.NewPool(p, func(id request.ID) bool { return s.history.Has(id) })
	return s
}

// Open returns the number of the next batch.
func (s *Script) Open() uint64 {
	if s.window == nil {
		return 0
	}
	return s.window.Number + 1
}

// Say puts a request in the next cut, with the yeses of some operators.
func (s *Script) Say(r *request.Request, yes policy.Set) {
	body := lanetest.Parcel(s.Open(), len(s.Stored), r)
	parcel := lanetest.Parse(s.Policy, body)
	s.pool.AddParcel(parcel)
	s.Stored[parcel.Name], s.holds = message.Join(message.Parcel, body), append(s.holds, parcel.Ref())
	for operator := range yes.All() {
		s.yes[operator] = append(s.yes[operator], parcel.IDs[0])
	}
}

// Close tallies the next batch.
func (s *Script) Close() *tally.Result {
	now := cmp.Or(s.Time, s.Policy.Close(s.Open()).Unix())
	in := &tally.Input{
		Policy: s.Policy, Format: s.Format, Time: now, Window: s.window, Outcomes: s.history.Last(), History: s.history,
		Carried: map[mtc.Hash]*lane.Parcel{}, Signed: func(signature window.Signature) bool { return !s.Absent.Has(signature.Operator) },
	}
	for operator := range s.Policy.Members().All() {
		signature := must(window.ParseSignature(append([]byte{byte(operator)}, make([]byte, window.SignatureSize-1)...)))
		record := lanetest.Record(s.Policy, nil, lane.Record{
			Operator: operator, Batch: s.Open(), Holds: s.holds, Yes: s.yes[operator], Checked: cmp.Or(s.Checked, now), Cosignature: &signature,
		})
		in.Tips, s.yes[operator] = append(in.Tips, s.pool.AddRecord(record)...), nil
	}
	for _, parcel := range s.pool.Parcels() {
		in.Carried[parcel.Name] = parcel
		parcel.Shelve() // No result may depend on that.
	}
	in.Reload = func(shelved *lane.Parcel) *lane.Contents {
		return must(message.Parse(s.Policy, s.Stored[shelved.Name])).Body.(*message.Unpacked).Contents()
	}
	in.Tallied = s.pool.Tallied()
	result := tally.Run(in, new(tally.Cache))
	s.pool.MarkTallied(result.Tallied)

	list := &tally.List{Header: *must(tally.ParseHeader(s.Policy, result.Outcomes.Marshal()))}
	s.Stored[list.Name] = message.Join(message.Header, list.Marshal())
	for _, page := range result.Outcomes.Pages {
		list.Pages = append(list.Pages, must(tally.ParsePage(s.Policy, page.Body)))
		s.Stored[page.Name] = message.Join(message.Page, page.Body)
	}
	s.holds, s.window, s.history = nil, result.Window, s.history.With(s.Policy, list)
	return result
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
