package policy_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestInstantAndDraftAreHashedOnlyIfTheyDiffer(t *testing.T) {
	original, spelled, err := edit(t, `quorum`, "instant = false\ndraft = 5\nquorum")
	if err != nil || spelled.Hash() != original.Hash() || !bytes.Equal(spelled.Marshal(), original.Marshal()) || bytes.Contains(original.Marshal(), []byte("draft")) {
		t.Errorf("the defaults change the hash or the file: %v", err)
	}
	hashes := []mtc.Hash{original.Hash()}
	for _, lines := range []string{"instant = true", "draft = 9", "instant = true\ndraft = 9"} {
		_, p, err := edit(t, `quorum`, lines+"\nquorum")
		if err != nil || slices.Contains(hashes, p.Hash()) || !p.NeedsSlices() {
			t.Fatalf("%q keeps a hash, or fails: %v", lines, err)
		}
		if again, err := policy.Parse(p.Marshal()); err != nil || again.Hash() != p.Hash() {
			t.Errorf("%q does not survive the file: %v", lines, err)
		}
		hashes = append(hashes, p.Hash())
	}
	for replacement, want := range map[string]string{
		"ca_id = '32473.1'\ndraft = 7":                               "draft 7, want 5 or 9",
		"ca_id = '32473.1'\ndraft = 265":                             "draft",
		"ca_id = '32473" + strings.Repeat(".1", 23) + "'\ndraft = 9": "draft 9 has room for 25",
	} {
		if _, _, err := edit(t, `ca_id = .*`, replacement); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestInstantAndDraftCanBeAmended(t *testing.T) {
	first, _ := policytest.New(policy.Policy{}, 7)
	p := amended(t, first, 3, policytest.Instant(true), policytest.FollowDraft(mtc.Draft9))
	p = amended(t, p, 6, policytest.Move(1, "moved.test:1"))
	p = amended(t, p, 9, policytest.Instant(false), policytest.FollowDraft(mtc.Draft5))
	p, err := policy.Parse(p.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	for batch := range uint64(13) {
		want := batch >= 5 && batch < 11
		key, _ := mtc.AppendSubject(nil, []byte("\x30\x05\x30\x00\x03\x01\x00"), []string{"a.test"})
		e, err := mtc.ParseEntry(p.SliceTemplate(batch).AppendEntry(nil, key, 2))
		if err != nil || p.At(batch).Instant != want || (e.Draft == mtc.Draft9) != want || !e.NotBefore.Equal(p.Opening(batch)) {
			t.Errorf("batch %d has instant %t and the entry %+v: %v", batch, p.At(batch).Instant, e, err)
		}
	}
	if got := strings.Join(p.At(5).Changes(), " "); !strings.Contains(got, "instant changes from false to true") || !strings.Contains(got, "from 5 to 9") {
		t.Errorf("the changes are: %s", got)
	}
	// Earlier releases must refuse just those that they cannot follow.
	for batch, version := range map[uint64]byte{5: 0x53, 8: 0x53, 11: 0x51} {
		if got := p.At(batch).Amendment().Marshal()[0]; got != version {
			t.Errorf("the amendment for batch %d starts with %#x", batch, got)
		}
	}
}

func TestACosignerIDChangesWithItsKey(t *testing.T) {
	rename := func(id string) policytest.Change { return func(p *policy.Policy) { p.Operators[0].CosignerID = id } }
	first, _ := policytest.New(policy.Policy{}, 7)
	five := amended(t, first, 0, policytest.Rotate(1), rename("32473.9"))
	nine := amended(t, five, 2, policytest.FollowDraft(mtc.Draft9))
	if got := amended(t, nine, 4, policytest.Rotate(1)).Operator(1).CosignerID; got != "32473.76.2.1.3" {
		t.Errorf("the new ID is %s", got)
	}
	for id, want := range map[string]string{
		"32473.9":      "needs a new cosigner ID",
		"32473.76.2.1": "an ID is never reused",
		"32473.76.2.2": "same cosigner ID",
	} {
		if _, err := policytest.Draft(nine, policytest.Rotate(1), rename(id)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", id, err, want)
		}
	}
}

func TestABatchIsFoundFromNotAfter(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Period: 2 * time.Second, WindowLength: 3}, 7)
	at := func(seconds int) time.Time { return p.Start.Add(time.Duration(seconds) * time.Second) }
	for from := -9; from < 20; from++ {
		for until := -9; until < 30; until++ {
			want, sliced, valid := (until-7)/2, until-from == 7, until >= 7 && until%2 == 1
			valid = valid && (sliced || until-from == 5)
			batch, ok := p.BatchOfValidity(at(from), at(until))
			if ok != valid || ok && batch != uint64(want) || p.Sliced(at(from), at(until)) != (valid && sliced) {
				t.Errorf("from %d s to %d s: batch %d, %t", from, until, batch, ok)
			}
		}
	}
}

func TestTickAndLapse(t *testing.T) {
	for period, want := range map[time.Duration][2]int64{time.Hour: {1000, 60}, 16 * time.Second: {1000, 60}, 3 * time.Second: {187, 320}, time.Second: {100, 600}} {
		p, _ := policytest.New(policy.Policy{Period: period}, 7)
		if p.Tick() != time.Duration(want[0])*time.Millisecond || p.Lapse() != uint64(want[1]) {
			t.Errorf("a period of %v has tick %v and lapse %d", period, p.Tick(), p.Lapse())
		}
	}
}
