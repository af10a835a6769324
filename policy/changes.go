package policy

import (
	"cmp"
	"fmt"
	"strings"
)

// Changes says, a sentence each, how p differs from the policy that it amends.
// The founding policy has none.
func (p *Policy) Changes() (sentences []string) {
	before := p.Previous()
	if before == nil {
		return nil
	}
	does := func(o *Operator, what string) {
		sentences = append(sentences, fmt.Sprintf("Operator %d (%s) %s.", o.Number, o.Name, what))
	}
	differs := func(what string, was, is any) {
		if was != is {
			sentences = append(sentences, fmt.Sprintf("%s changes from %v to %v.", what, cmp.Or(fmt.Sprint(was), "none"), cmp.Or(fmt.Sprint(is), "none")))
		}
	}
	for number := range p.Left().All() {
		does(before.Operator(number), "leaves")
	}
	for number := range p.Joined().All() {
		does(p.Operator(number), "joins")
	}
	for number := range (before.Members() & p.Members()).All() {
		was, is := before.Operator(number), p.Operator(number)
		if !was.CosignKey.Equal(is.CosignKey) {
			does(was, "gets a new cosigning key")
		}
		if !was.PeerKey.Equal(is.PeerKey) {
			does(was, "gets a new peer key")
		}
		its := fmt.Sprintf("Operator %d's ", number)
		differs(its+"name", was.Name, is.Name)
		differs(its+"cosigner ID", was.CosignerID, is.CosignerID)
		differs(its+"URL", was.URL, is.URL)
		differs(its+"ACME URL", was.ACMEURL, is.ACMEURL)
		differs(its+"peer address", was.PeerAddress, is.PeerAddress)
	}
	differs("The capacity", before.Capacity, p.Capacity)
	differs("The lifetime of a request, in batches,", before.Lifetime, p.Lifetime)
	differs("The patience", before.Patience, p.Patience)
	differs("The tally's version", before.TallyVersion, p.TallyVersion)
	differs("Whether certificates are instant", before.Instant, p.Instant)
	differs("The draft", before.MTCDraft, p.MTCDraft)
	differs("The list of CAA identities", strings.Join(before.CAAIdentities, ", "), strings.Join(p.CAAIdentities, ", "))
	differs("The shared URL", before.SharedURL, p.SharedURL)
	return sentences
}
