package policy_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// edit returns the test policy, and what Parse makes of its file after a replacement.
func edit(t *testing.T, pattern, replacement string) (original, edited *policy.Policy, err error) {
	t.Helper()
	original, _ = policytest.New(policy.Policy{}, 7)
	file := string(original.Marshal())
	changed := regexp.MustCompile(pattern).ReplaceAllString(file, replacement)
	if changed == file {
		t.Fatalf("%q changes nothing", pattern)
	}
	edited, err = policy.Parse([]byte(changed))
	return original, edited, err
}

func TestHashIgnoresLayout(t *testing.T) {
	for pattern, replacement := range map[string]string{
		`\n`:               " # comment\r\n\r\n\t",
		`^`:                "\ufeff",
		`'`:                `"`,
		`1h0m0s`:           "60m",
		`T00:00:00Z`:       "T02:00:00+02:00",
		`quorum = 5\n`:     "",
		`cosigner_id = .*`: "",
		`(?s)(\[\[operator\]\].*)(\[\[operator\]\].*)`: "$2\n$1",
	} {
		if original, edited, err := edit(t, pattern, replacement); err != nil || edited.Hash() != original.Hash() {
			t.Errorf("%q to %q changes the hash, or fails: %v", pattern, replacement, err)
		}
	}
}

func TestHashIgnoresFormOfAccents(t *testing.T) {
	composed, _ := policytest.New(policy.Policy{Operators: []policy.Operator{{Name: "Z\u00fcrich"}}}, 7)
	if _, edited, err := edit(t, "operator-1", "Zu\u0308rich"); err != nil || edited.Hash() != composed.Hash() {
		t.Errorf("the hash changes, or parsing fails: %v", err)
	}
}

func TestHashCoversEveryValue(t *testing.T) {
	for pattern, replacement := range map[string]string{
		`'32473.1'`: "'32473.2'", `2027-`: "2028-", `1h0m0s`: "30m", `= 336`: "= 335", `lifetime = 3`: "lifetime = 4",
		`2m0s`: "1m", `= 1000000`: "= 999", `tally_version = 1`: "tally_version = 2", `'test'`: "'lab'",
		`number = 7`: "number = 8", `operator-7`: "seven", `76\.2\.7`: "76.2.9", `:8007`: ":9", `:7007`: ":9",
		`peer_key = '....`: "peer_key = 'AAAA", `cosign_key = '....`: "cosign_key = 'AAAA",
	} {
		if original, edited, err := edit(t, pattern, replacement); err != nil || edited.Hash() == original.Hash() {
			t.Errorf("%q to %q keeps the hash, or fails: %v", pattern, replacement, err)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, c := range []struct{ pattern, replacement, want string }{
		{`quorum = 5`, "quorum = 4", "need exactly 5"},
		{`(?s)\[\[operator\]\]\nnumber = 2.*`, "", "1 operators, want 3f+1 of them, so that"},
		{`2027-`, "1970-", "years 1990 to 9000"},
		{`quorum`, "qourum", `line 6: unknown key "qourum"`},
		{`^version = 1`, "version = 2\nnew = 1", "version is 2"},
		{`00:00Z`, "00:00", "with an offset"},
		{`1h0m0s`, "3600", "missing unit"},
		{`1h0m0s`, "1500ms", "whole seconds"},
		{`number = 7`, "number = 6", "same number"},
		{`(?s)(peer_key = '[^']*')(.*)peer_key = '[^']*'`, "$1$2$1", "same peer key"},
		{`(?s)(cosign_key = '[^']*')(.*)cosign_key = '[^']*'`, "$1$2$1", "same cosigning key"},
		{`(?s)\[\[operator\]\]\nnumber = 7.*`, "", "6 operators"},
		{`cosign_key = '....`, "cosign_key = '", "operator 1: cosign_key"},
		{`http://`, "", "URL"},
		{`$`, strings.Repeat("\n", policy.MaxSize), "larger than"},
	} {
		if _, _, err := edit(t, c.pattern, c.replacement); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.pattern, err, c.want)
		}
	}
}

func TestRhythm(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	closed := p.Start.Add(10 * time.Hour)
	if !p.Close(9).Equal(closed) || p.OpenBatch(closed.Add(-1)) != 9 || p.OpenBatch(closed) != 10 {
		t.Errorf("batch 9 closes at %v, want %v", p.Close(9), closed)
	}
	if got := p.NotAfter(9).Sub(closed); got != 14*24*time.Hour-time.Second {
		t.Errorf("certificates last %v", got)
	}
	if batch, ok := p.BatchOfValidity(closed, p.NotAfter(9)); !ok || batch != 9 {
		t.Errorf("the close of batch 9 is that of batch %d (%t)", batch, ok)
	}
	for _, never := range []time.Time{{}, p.Start, closed.Add(time.Second)} {
		if batch, ok := p.BatchOfValidity(never, p.NotAfter(9)); ok {
			t.Errorf("batch %d closes at %v", batch, never)
		}
	}
}

func FuzzParse(f *testing.F) {
	p, _ := policytest.New(policy.Policy{}, 4)
	f.Add(p.Marshal())
	f.Add(p.Operators[0].Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := policy.Parse(data); err == nil {
			if again, err := policy.Parse(p.Marshal()); err != nil || again.Hash() != p.Hash() {
				t.Fatalf("the policy does not survive being written: %v", err)
			}
		}
		if o, err := policy.ParseOperator(data); err == nil {
			if _, err := policy.ParseOperator(o.Marshal()); err != nil {
				t.Fatalf("the operator does not survive being written: %v", err)
			}
		}
	})
}

func TestWhatIsUnfitForANewConsortium(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	many, _ := policytest.New(policy.Policy{}, 40)
	for want, err := range map[string]error{
		"publish 17544 empty batches": p.CheckNew(p.Start.AddDate(2, 0, 0)),
		"ten years ahead":             p.CheckNew(p.Start.AddDate(-11, 0, 0)),
		"are both at https://A.test":  sharing(policy.Operator{URL: "https://a.test"}, policy.Operator{URL: "https://A.test"}),
		"are both at https://b.test":  sharing(policy.Operator{URL: "https://b.test"}, policy.Operator{ACMEURL: "https://b.test"}),
		"are both at a.test:1":        sharing(policy.Operator{PeerAddress: "a.test:1"}, policy.Operator{PeerAddress: "a.test:1"}),
		"at most 37":                  many.CheckNew(p.Start),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := p.CheckNew(p.Start.Add(time.Hour)); err != nil {
		t.Error(err)
	}
}

// sharing checks a new policy whose first operators have the given addresses.
func sharing(given ...policy.Operator) error {
	p := policytest.NewCA(policy.Policy{Operators: append(given, make([]policy.Operator, 7-len(given))...)}).Policy
	return p.CheckNew(p.Start)
}
