package apply_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
)

// A log makes slices. Each also goes through its encodings to a follower, which has only
// changes, and is read back from its snapshot every time.
type log struct {
	testing.TB
	*apply.State
	follower *apply.State
	serial   uint64
}

func newLog(t testing.TB, template policy.Policy) *log {
	p, _ := policytest.New(template, 7)
	return &log{TB: t, State: apply.Found(p), follower: apply.Found(p)}
}

func (l *log) item(n int) seal.Item { return sealtest.Item(l.Policy(), n, l.Batch()) }

func (l *log) revocation(n int, index uint64, key bool) seal.Item {
	return sealtest.Revocation(l.Policy(), n, l.Batch(), index, key)
}

// A sealed is a parcel with its seal.
type sealed struct {
	*seal.Seal
	parcel *seal.Parcel
}

// seal has operators 1 to 5 say yes to all of door 1's items, now.
func (l *log) seal(items ...seal.Item) sealed { return l.sealAt(1, 5, items...) }

func (l *log) sealAt(door, endorsers int, items ...seal.Item) sealed {
	l.serial++
	parcel := seal.Pack(l.Policy(), door, l.Batch(), l.serial, items, sealtest.Unsigned)
	var yes seal.Bitmap
	for i := range parcel.Items {
		yes = yes.With(i)
	}
	var endorsements []*seal.Endorsement
	for operator := range endorsers {
		endorsements = append(endorsements, seal.Endorse(l.Policy(), parcel.Ref, operator+1, yes, l.Number(), l.Time(), sealtest.Unsigned))
	}
	return sealed{seal.New(l.Policy(), endorsements, sealtest.Unsigned), parcel}
}

func (l *log) propose(t time.Time, seals ...sealed) (*apply.Proposal, []*seal.Parcel) {
	c := &apply.Proposal{Rules: seal.CurrentRules, Number: l.Number() + 1, Time: t}
	var parcels []*seal.Parcel
	for _, s := range seals {
		c.Seals, parcels = append(c.Seals, s.Seal), append(parcels, s.parcel)
	}
	return c, parcels
}

func (l *log) closing() *apply.Proposal {
	c, _ := l.propose(l.Policy().Close(l.Batch()))
	return c
}

func (l *log) close() { l.decide(l.closing(), nil) }

func (l *log) slice(seals ...sealed) *apply.Result {
	return l.decide(l.propose(l.Earliest(), seals...))
}

// expect makes a slice, and checks the fates of its items.
func (l *log) expect(seals []sealed, want ...apply.Fate) *apply.Result {
	l.Helper()
	result := l.slice(seals...)
	if got := slices.Concat(result.Fates...); !slices.Equal(got, want) {
		l.Fatalf("slice %d: the fates are %v, want %v", l.Number(), got, want)
	}
	return result
}

// enter gives an item an entry, and returns its index.
func (l *log) enter(it seal.Item) uint64 {
	l.Helper()
	return l.expect(all(l.seal(it)), apply.Entered).Change.Records[0].Index
}

func all(seals ...sealed) []sealed { return seals }

func (l *log) decide(c *apply.Proposal, parcels []*seal.Parcel) *apply.Result {
	l.Helper()
	p, before := l.Policy(), l.Marshal()
	c = must(apply.ParseProposal(p, c.Marshal()))(l)
	result := must(apply.Slice(l.State, c, parcels, message.NewVerifier()))(l)
	if !bytes.Equal(l.Marshal(), before) {
		l.Fatal("a slice has changed the state before it")
	}
	restored := must(apply.ParseState(p, before))(l)
	if again := must(apply.Slice(restored, c, parcels, message.NewVerifier()))(l); !bytes.Equal(again.Change.Marshal(), result.Change.Marshal()) {
		l.Fatal("a restored state makes another slice")
	}
	l.State = result.State
	next := must(l.follower.Next(must(apply.ParseChange(p, result.Change.Marshal()))(l)))(l)
	l.follower = must(apply.ParseState(l.Policy(), next.Marshal()))(l)
	if !bytes.Equal(l.follower.Marshal(), l.Marshal()) {
		l.Fatalf("slice %d: the follower has another state", l.Number())
	}
	return result
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
		return value
	}
}
