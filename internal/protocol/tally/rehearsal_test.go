package tally_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A period is one batch's lanes, with the tips that they had after each parcel.
type period struct {
	policy *policy.Policy
	pool   *lane.Pool
	tips   [][]*lane.Link
}

// newPeriod plays a batch in which operator 7 is down and operator 6 is a sixth
// of the period behind. One site in fifty lies to a fast operator, so its entry
// appears late and moves all those after it.
func newPeriod(t testing.TB, parcels, each int) *period {
	p, _ := policytest.New(policy.Policy{Capacity: 10_000_000}, 7)
	x := &period{policy: p, pool: lane.NewPool(p, func(request.ID) bool { return false })}
	var sent []*lane.Parcel
	for i := range parcels {
		parcel := x.parcel(t, i, each)
		sent = append(sent, parcel)
		for operator := 1; operator <= 6; operator++ {
			record := &lane.Record{Operator: operator, Holds: []lane.ParcelRef{parcel.Ref()}}
			judged := parcel.IDs
			if behind := i - parcels/6; operator == 6 {
				if judged = nil; behind >= 0 {
					judged = sent[behind].IDs
				}
			}
			for _, id := range judged {
				if int(id[4]) == operator {
					record.No = append(record.No, lane.Refusal{ID: id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: true, Detail: "status 404"}})
				} else {
					record.Yes = append(record.Yes, id)
				}
			}
			if tip := x.pool.Tip(operator, 0); tip != nil {
				record.Seq, record.Parent = tip.Seq+1, tip.Name
			}
			record.Sign(p, func([]byte) []byte { return make([]byte, ed25519.SignatureSize) })
			x.pool.AddRecord(record)
		}
		x.tips = append(x.tips, x.pool.Tips(0, 0))
	}
	return x
}

func (x *period) parcel(t testing.TB, number, size int) *lane.Parcel {
	requests := make([]*request.Request, size)
	for i := range requests {
		seed := sha256.Sum256(fmt.Append(nil, number, i))
		key, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(seed[:]))
		if err != nil {
			t.Fatal(err)
		}
		name := fmt.Sprintf("%x.test", seed[:6])
		requests[i] = &request.Request{Method: request.HTTP01, Account: key, Key: key, Names: []string{name, "www." + name}}
	}
	body, _ := lane.Pack(1, 0, time.UnixMicro(int64(number)), requests)
	parcel, _, err := lane.ParseParcel(x.policy, body)
	if err != nil {
		t.Fatal(err)
	}
	x.pool.AddParcel(parcel)
	return parcel
}

func (x *period) input(tips []*lane.Link) *tally.Input {
	return &tally.Input{Policy: x.policy, Tips: tips, Tallied: x.pool.Tallied(), Format: window.Format2, Time: x.policy.Close(0).Unix()}
}

func TestRehearsalsNeverChangeTheResult(t *testing.T) {
	x := newPeriod(t, 60, 40)
	cut := x.tips[50]
	want := tally.Run(x.input(cut), new(tally.Cache)).Window
	if want.Size < 1900 {
		t.Fatalf("only %d entries", want.Size)
	}
	for name, rehearsals := range map[string][][]*lane.Link{
		"behind the cut":      {x.tips[20], x.tips[48]},
		"at the cut":          {cut},
		"past the cut":        {x.tips[59]},
		"past it in one lane": {x.tips[20], slices.Concat(x.tips[40][:5], x.tips[59][5:])},
		"past it, then not":   {x.tips[59], x.tips[30]},
	} {
		var cache tally.Cache
		for _, tips := range rehearsals {
			tally.Rehearse(x.input(tips), &cache)
		}
		if got := tally.Run(x.input(cut), &cache).Window; got.Hash() != want.Hash() {
			t.Errorf("%s: the window differs from that of a fresh tally", name)
		}
	}
}

// BenchmarkClose times the tally at a close, with and without a rehearsal on
// all but the last hundredth of the period.
func BenchmarkClose(b *testing.B) {
	for _, parcels := range []int{2_500, 25_000} {
		b.Run(fmt.Sprint(parcels*100), func(b *testing.B) {
			x := newPeriod(b, parcels, 100)
			for _, rehearsed := range []bool{false, true} {
				b.Run(fmt.Sprint("rehearsed=", rehearsed), func(b *testing.B) {
					for b.Loop() {
						b.StopTimer()
						var cache tally.Cache
						if rehearsed {
							tally.Rehearse(x.input(x.tips[parcels*3/4]), &cache)
							tally.Rehearse(x.input(x.tips[parcels*99/100]), &cache)
						}
						b.StartTimer()
						tally.Run(x.input(x.tips[parcels-1]), &cache)
					}
				})
			}
		})
	}
}

func TestRepeatedNoesCostNoMemory(t *testing.T) {
	x := newPeriod(t, 1, 1)
	id := x.tips[0][0].Parcels[0].IDs[0]
	var tip *lane.Record
	for i := range 32 {
		c := lane.Record{Operator: 7}
		for j := range lane.MaxVerdicts {
			c.No = append(c.No, lane.Refusal{ID: id, Verdict: request.Verdict{Problem: request.DNS, Name: uint8(i + j), Detail: "no"}})
		}
		tip = lanetest.Record(x.policy, tip, c)
		x.pool.AddRecord(tip)
	}
	allocated := func(tips []*lane.Link) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		tally.Run(&tally.Input{Policy: x.policy, Tips: tips, Tallied: x.pool.Tallied()}, new(tally.Cache))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if without, with := allocated(x.tips[0]), allocated(x.pool.Tips(0, 0)); with > without+8<<20 {
		t.Errorf("the tally allocates %d bytes with a liar's noes, and %d without", with, without)
	}
}
