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

func TestTheHashCoversTheSharedURL(t *testing.T) {
	var hashes []mtc.Hash
	for _, instant := range []bool{false, true} {
		for _, url := range []string{"", "https://a.example", "https://b.example"} {
			p, _ := policytest.New(policy.Policy{SharedURL: url, Instant: instant}, 4)
			again, err := policy.Parse(p.Marshal())
			if err != nil || again.Hash() != p.Hash() || again.SharedURL != url || slices.Contains(hashes, p.Hash()) {
				t.Errorf("%q: the hash or the file leaves it out: %v", url, err)
			}
			if url == "" && bytes.Contains(p.Marshal(), []byte("shared_url")) {
				t.Error("a policy without a shared URL has a key that earlier releases refuse")
			}
			hashes = append(hashes, p.Hash())
		}
	}
}

func TestASharedURLCountsForEver(t *testing.T) {
	share := func(url string) policytest.Change { return func(next *policy.Policy) { next.SharedURL = url } }
	p, _ := policytest.New(policy.Policy{}, 7)
	p = amended(t, p, 3, share("https://a.example"))
	p = amended(t, p, 6, policytest.Instant(true))
	p = amended(t, p, 9, share("https://b.example"))
	p, err := policy.Parse(amended(t, p, 12, share("")).Marshal())
	if err != nil {
		t.Fatal(err)
	}
	for batch, want := range map[uint64]string{4: "", 5: "https://a.example", 8: "https://a.example", 11: "https://b.example", 14: ""} {
		if got := p.At(batch); got.SharedURL != want || got.Instant != (batch >= 8) {
			t.Errorf("batch %d has %q, and instant %t", batch, got.SharedURL, got.Instant)
		}
	}
	if got := slices.Compact(slices.Collect(p.SharedURLs())); !slices.Equal(got, []string{"https://b.example", "https://a.example"}) {
		t.Errorf("the shared URLs are %q", got)
	}
	if got := p.At(5).Changes(); !slices.Equal(got, []string{"The shared URL changes from none to https://a.example."}) {
		t.Errorf("the changes are %q", got)
	}
}

func TestASharedURLIsABaseURLAndNoOperators(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	next := p.Edit()
	next.SharedURL = "acme.example"
	if _, err := p.Draft(next, p.Start.Add(time.Hour)); err == nil || !strings.Contains(err.Error(), "must be like https://") {
		t.Errorf("a bare name: %v", err)
	}
	next.SharedURL = p.Operator(2).URL
	if err := next.CheckAddresses(); err == nil || !strings.Contains(err.Error(), "operator 2's") {
		t.Errorf("an operator's URL: %v", err)
	}
}
