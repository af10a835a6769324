package validate

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

func (w *world) refuse(v *Validator, list ...Refusal) {
	all, err := NewRefusals(list)
	w.must(err)
	v.Refuse(all)
}

func TestARefusedDomainHasItsNamesAndWildcardsRefused(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, _ func(string, int, int) verdicts) {
		w.refuse(v, Refusal{Domains: []string{"Bad.a.test.", "Bücher.test"}, Reason: "a court's order"})
		refused := outcome{problem: request.RejectedIdentifier, detail: "its own policy: a court's order"}
		for name, want := range map[string]outcome{
			"bad.a.test": refused, "x.y.bad.a.test": refused, "*.bad.a.test": refused, "*.a.test": refused, "xn--bcher-kva.test": refused,
			"a.test": {}, "notbad.a.test": {}, "*.good.a.test": {},
		} {
			r := w.request(request.DNS01, name)
			w.expect(w.submit(v, r, urgent), want)
			w.expect(w.submitChallenge(v, r, time.Minute), want)
			if got := v.Screen(r); got.Problem != want.problem {
				w.Errorf("%s is screened as %+v", name, got)
			}
			if r.Revocation = new(request.Revocation); !v.Screen(r).Yes() {
				w.Errorf("%s cannot revoke", name)
			}
		}
		w.refuse(v)
		w.expect(w.submit(v, w.request(request.DNS01, "bad.a.test"), urgent), outcome{})
	})
}

func TestARefusedAccountStaysSoWithANewKey(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, _ func(string, int, int) verdicts) {
		first, rekeyed := w.request(request.HTTP01, "a.test"), w.request(request.HTTP01, "a.test")
		account, refused := w.thumbprint(first), outcome{problem: request.RejectedIdentifier, detail: "refuses the account"}
		w.refuse(v, Refusal{Accounts: []string{"https://ca.test" + AccountPath + account}, Reason: "abuse"})
		w.expect(w.submit(v, first, urgent), refused)
		w.expect(w.submit(v, rekeyed, urgent), outcome{})

		got := make(verdicts, 2)
		done := func(verdict request.Verdict) { got <- verdict }
		v.Submit(Job{Request: rekeyed, Account: account, Need: urgent, Done: done})
		v.SubmitChallenge(Challenge{Name: "a.test", Method: request.HTTP01, Thumbprint: w.thumbprint(rekeyed), Account: account, Deadline: time.Now().Add(time.Minute), Done: done})
		w.expect(got, refused)
		w.expect(got, refused)
	})
}

func TestABadRefusalNamesItsFault(t *testing.T) {
	for want, r := range map[string]Refusal{
		"set domains":     {Reason: "x"},
		"tell the owners": {Domains: []string{"a.test"}},
		"printable":       {Domains: []string{"a.test"}, Reason: "a\nb"},
		"1 to 120":        {Domains: []string{"a.test"}, Reason: strings.Repeat("x", 121)},
		"leave out":       {Domains: []string{"*.a.test"}, Reason: "x"},
		`"http://a.test"`: {Domains: []string{"http://a.test"}, Reason: "x"},
		"is empty":        {Domains: []string{"."}, Reason: "x"},
		"43 characters":   {Accounts: []string{"me@a.test"}, Reason: "x"},
	} {
		if _, err := NewRefusals([]Refusal{r}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
