package amend

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/inspect"
	"github.com/lantern-trust/lantern/policy"
)

// Explain says in plain words all that the proposal changes, and what it still needs.
func (p *Proposal) Explain(now time.Time) string {
	a := p.Amendment
	text := fmt.Sprintf("Amendment %d of CA %s\nHash %s\n\n", p.After.Revision(), p.After.CAID, a.Hash())
	for _, change := range p.changes() {
		text += "  " + change + "\n"
	}
	spare := len(p.After.Operators) - p.After.Quorum
	text += fmt.Sprintf("\nAfterwards the operators are %v. It takes %d, so %d can be lost.\n", p.After.Members(), p.After.Quorum, spare)
	if now.After(a.Expires()) {
		return text + fmt.Sprintf("It EXPIRED at %s: draft it again.\n", a.Expires().Format(time.RFC3339))
	}
	return text + fmt.Sprintf("It expires at %s.\n", a.Expires().Format(time.RFC3339)) + p.Needs()
}

// Needs says who has signed, and who still must.
func (p *Proposal) Needs() string {
	approvers := p.Amendment.Approvers()
	text := fmt.Sprintf("Approved by: %v.", approvers)
	if short := p.Before.Quorum - approvers.Len(); short > 0 {
		text += fmt.Sprintf(" It needs %d more of %v.", short, p.Before.Members()&^approvers)
	}
	for number := range (p.newKeys() &^ p.Amendment.Provers()).All() {
		text += fmt.Sprintf("\nOperator %d must sign it with the new key file.", number)
	}
	if p.Amendment.Verify(p.Before) == nil {
		text += " It is ready to submit."
	}
	return text + "\n"
}

func (p *Proposal) changes() (lines []string) {
	before, after := p.Before, p.After
	differs := func(what string, was, is any) {
		if was != is {
			lines = append(lines, fmt.Sprintf("%s changes from %v to %v.", what, cmp.Or(fmt.Sprint(was), "none"), cmp.Or(fmt.Sprint(is), "none")))
		}
	}
	for number := range after.Left().All() {
		lines = append(lines, who(before.Operator(number))+" leaves.")
	}
	for number := range after.Joined().All() {
		o := after.Operator(number)
		lines = append(lines, who(o)+" joins.", "  URL           "+o.URL, "  ACME URL      "+cmp.Or(o.ACMEURL, "the same"),
			"  Peer address  "+o.PeerAddress, "  Cosigner ID   "+o.CosignerID, "  Keys' hash    "+inspect.KeysHash(o))
	}
	for number := range (before.Members() & after.Members()).All() {
		was, is := before.Operator(number), after.Operator(number)
		if !was.CosignKey.Equal(is.CosignKey) {
			lines = append(lines, who(was)+" gets a new cosigning key.")
		}
		if !was.PeerKey.Equal(is.PeerKey) {
			lines = append(lines, who(was)+" gets a new peer key.")
		}
		if after.Rekeyed().Has(number) {
			lines = append(lines, "  Keys' hash    "+inspect.KeysHash(is))
		}
		its := fmt.Sprintf("Operator %d's ", number)
		differs(its+"name", was.Name, is.Name)
		differs(its+"URL", was.URL, is.URL)
		differs(its+"ACME URL", was.ACMEURL, is.ACMEURL)
		differs(its+"peer address", was.PeerAddress, is.PeerAddress)
	}
	differs("The capacity", before.Capacity, after.Capacity)
	differs("The lifetime of a request, in batches,", before.Lifetime, after.Lifetime)
	differs("The patience", before.Patience, after.Patience)
	differs("The tally's version", before.TallyVersion, after.TallyVersion)
	differs("The list of CAA identities", strings.Join(before.CAAIdentities, ", "), strings.Join(after.CAAIdentities, ", "))
	return lines
}

func who(o *policy.Operator) string { return fmt.Sprintf("Operator %d (%s)", o.Number, o.Name) }
