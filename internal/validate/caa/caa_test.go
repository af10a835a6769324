package caa

import (
	"strings"
	"testing"

	"github.com/miekg/dns"
)

const account = "https://one.example/acme/account/"

func newChecker() *Authorizer {
	return New([]string{"ca.example", "Other.Example"}, []string{"https://one.example", "https://two.example"})
}

// TestPermit judges sets for the account "me" and the method dns-01. The climb
// is tested with a resolver, in package validate.
func TestPermit(t *testing.T) {
	const both, plainOnly, wildcardOnly, neither = "both", "plain", "wildcard", "neither"
	for records, want := range map[string]string{
		// RFC 8659 sections 4.1 to 4.5.
		`0 issue "ca.example"`:                      both,
		`0 ISSUE "CA.example"`:                      both,
		`0 ISSUE "x.example"`:                       neither,
		`0 issue "other.example"`:                   both,
		`0 issue "x.example"`:                       neither,
		`0 issue "sub.ca.example"`:                  neither,
		`0 issue "ca.example.x"`:                    neither,
		`0 issue "ca.example."`:                     neither,
		`0 issue ";"`:                               neither,
		`0 issue ""`:                                neither,
		`0 issue "%%%%%"`:                           neither,
		`0 issue ";" | 0 issue "ca.example"`:        both,
		`0 issue " ca.example ; a = b ; c-d= "`:     both,
		`0 issue "ca.example;"`:                     both,
		`0 issue "ca.example; a=b;"`:                neither,
		`0 issue "ca.example; a"`:                   neither,
		`0 issue "ca.example; a=b c=d"`:             neither,
		`0 issuewild "x.example"`:                   plainOnly,
		`0 issue "ca.example" | 0 issuewild ";"`:    plainOnly,
		`0 issue ";" | 0 issuewild "ca.example"`:    wildcardOnly,
		`0 iodef "mailto:a@a.example"`:              both,
		`128 iodef "mailto:a@a.example"`:            both,
		`128 issuemail ";"`:                         both,
		`128 issue "ca.example"`:                    both,
		`0 future "x"`:                              both,
		`127 future "x"`:                            both,
		`0 issue "ca.example" | 128 future "x"`:     neither,
		`0 issuewild "ca.example" | 130 future "x"`: neither,

		// RFC 8657 sections 3 and 4.
		`0 issue "ca.example; accounturi=@me"`:                                                                                              both,
		`0 issue "ca.example; accounturi=https://two.example/acme/account/me"`:                                                              both,
		`0 issue "ca.example; accounturi=https://two.example/acme/account/x/me"`:                                                            neither,
		`0 issue "ca.example; accounturi=https://other-ca.example/acme/account/me"`:                                                         neither,
		`0 issue "ca.example; accounturi=https://two.example.net/acme/account/me"`:                                                          neither,
		`0 issue "ca.example; accounturi=https://two.example/x/acme/account/me"`:                                                            neither,
		`0 issue "ca.example; accounturi=https://two.example@x.example/acme/account/me"`:                                                    neither,
		`0 issue "ca.example; accounturi=https://two.example:8443/acme/account/me"`:                                                         neither,
		`0 issue "ca.example; accounturi=http://two.example/acme/account/me"`:                                                               neither,
		`0 issue "ca.example; accounturi=/acme/account/me"`:                                                                                 neither,
		`0 issue "ca.example; accounturi=@you"`:                                                                                             neither,
		`0 issue "ca.example; AccountURI=@you"`:                                                                                             neither,
		`0 issue "ca.example; accounturi=@ME"`:                                                                                              neither,
		`0 issue "ca.example; accounturi="`:                                                                                                 neither,
		`0 issue "ca.example; accounturi=@me; accounturi=@me"`:                                                                              neither,
		`0 issue "x.example; accounturi=@me"`:                                                                                               neither,
		`0 issue "ca.example; accounturi=@you" | 0 issue "ca.example"`:                                                                      both,
		`0 issuewild "ca.example; accounturi=@you"`:                                                                                         plainOnly,
		`0 issue "ca.example; validationmethods=http-01,dns-01"`:                                                                            both,
		`0 issue "ca.example; validationmethods=http-01"`:                                                                                   neither,
		`0 issue "ca.example; validationmethods=dns-011"`:                                                                                   neither,
		`0 issue "ca.example; validationmethods=dns-01,"`:                                                                                   neither,
		`0 issue "ca.example; validationmethods="`:                                                                                          neither,
		`0 issue "ca.example; validationmethods=dns-01; validationmethods=ca-x"`:                                                            neither,
		`0 issue "ca.example; accounturi=@me; validationmethods=http-01" | 0 issue "ca.example; accounturi=@you; validationmethods=dns-01"`: neither,
	} {
		var set Set
		for record := range strings.SplitSeq(strings.ReplaceAll(records, "@", account), "|") {
			rr, err := dns.NewRR("a.example. CAA " + record)
			if err != nil {
				t.Fatal(err)
			}
			set.Records = append(set.Records, rr.(*dns.CAA))
		}
		for kind, wildcard := range map[string]bool{plainOnly: false, wildcardOnly: true} {
			err := newChecker().Permit(&set, Applicant{Wildcard: wildcard, Method: "dns-01", Thumbprint: "me"})
			if (err == nil) != (want == both || want == kind) {
				t.Errorf("%s: for a %s name got %v, but %s should pass", records, kind, err, want)
			}
		}
	}
}

func FuzzIssueValue(f *testing.F) {
	f.Add("ca.example; accounturi=" + account + "me; validationmethods=dns-01")
	f.Fuzz(func(t *testing.T, value string) {
		set := Set{Records: []*dns.CAA{{Tag: "issue", Value: value}}}
		issuer, _, _ := strings.Cut(strings.ToLower(value), ";")
		issuer = strings.Trim(issuer, " \t")
		err := newChecker().Permit(&set, Applicant{Method: "dns-01", Thumbprint: "me"})
		if err == nil && issuer != "ca.example" && issuer != "other.example" {
			t.Fatalf("%q permits", value)
		}
	})
}

func TestLittleIsKeptForSiblings(t *testing.T) {
	large := []dns.RR{&dns.CAA{Tag: "iodef", Value: strings.Repeat("a", maxShared)}}
	set := &Set{climb: append(make([]level, 100), level{name: "a.test", records: large}, level{name: "test"})}
	kept := set.ForSiblings().climb
	if len(kept) > askAhead || kept[len(kept)-1].name != "test" || kept[len(kept)-2].records != nil {
		t.Errorf("kept %d levels", len(kept))
	}
}
