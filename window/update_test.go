package window_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// mixedLog returns the windows of a log that changes format, each signed by all.
func mixedLog(length int) (*policy.Policy, []*window.Signed) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 4})
	ca.Format = window.Format1
	var windows []*window.Signed
	for n := range length {
		if n == 3 {
			ca.Format = window.Format2
		}
		ca.Issue()
		windows = append(windows, ca.View()[0])
	}
	return ca.Policy, windows
}

// For any two views of one log, an update teaches the reader what the whole view
// of the source would.
func TestUpdateTeachesAsMuchAsTheView(t *testing.T) {
	p, windows := mixedLog(10)
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() window.View {
		var some []*window.Signed
		for range 1 + random.IntN(4) {
			all, a, b := windows[random.IntN(len(windows))], random.IntN(10), random.IntN(10)
			some = append(some, &window.Signed{Window: all.Window, Signatures: slices.DeleteFunc(slices.Clone(all.Signatures),
				func(s window.Signature) bool { return s.Operator == a || s.Operator == b })})
		}
		return window.NewView(some...)
	}
	for i := range 2000 {
		reader, source := draw(), draw()
		if i == 0 {
			reader = nil
		}
		summary, err := window.ParseSummary(p, reader.Summary().String())
		if err != nil {
			t.Fatal(err)
		}
		news, err := reader.ParseUpdate(p, source.MarshalUpdate(summary))
		if errors.Is(err, window.ErrBehind) && source[0].Number < reader[0].Number {
			err = nil
		} else if err == nil && news[0].Hash() != source[0].Hash() {
			t.Fatalf("from %v to %v: the update starts with window %d", source.Summary(), summary, news[0].Number)
		}
		for j := 0; err == nil && j < len(news) && i < 100; j++ {
			err = news[j].VerifyBare(p)
		}
		if err != nil {
			t.Fatalf("from %v to %v: %v", source.Summary(), summary, err)
		}
		got, want := window.NewView(slices.Concat(reader, news)...), window.NewView(slices.Concat(reader, source)...)
		for n := range uint64(len(windows)) {
			if got.Signers(n) != want.Signers(n) {
				t.Fatalf("from %v to %v: got %v, want %v", source.Summary(), summary, got.Summary(), want.Summary())
			}
		}
	}
}

func TestBadSummaries(t *testing.T) {
	p, _ := mixedLog(0)
	for _, text := range []string{"4", "4-", "-62", "4-62,", "4-62,4-62", "4-62,5-62", "0x4-62", "15-2,14-2,13-2,12-2,11-2,10-2,9-2,8-2,7-2,6-2,5-2,4-2,3-2,2-2,1-2"} {
		if _, err := window.ParseSummary(p, text); err == nil {
			t.Errorf("took %q", text)
		}
	}
}

func FuzzUpdate(f *testing.F) {
	p, windows := mixedLog(6)
	reader, source := window.View{windows[4]}, window.View{windows[5]}
	f.Add(source.MarshalUpdate(reader.Summary()), "4-254")
	f.Add(source.MarshalUpdate(nil), "5-62,1-254")
	f.Fuzz(func(t *testing.T, data []byte, text string) {
		if summary, err := window.ParseSummary(p, text); err == nil && len(source.MarshalUpdate(summary)) > window.MaxViewSize(p) {
			t.Errorf("the update for %q is too large", text)
		}
		news, _ := reader.ParseUpdate(p, data)
		for _, s := range news {
			if s.VerifyBare(p) == nil && s.Hash() != windows[s.Number].Hash() {
				t.Errorf("made a signed window %d that nobody signed", s.Number)
			}
		}
	})
}
