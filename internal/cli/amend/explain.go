package amend

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/inspect"
	"github.com/lantern-trust/lantern/mtc"
)

// Explain says in plain words all that the proposal changes, and what it still needs.
func (p *Proposal) Explain(now time.Time) string {
	a := p.Amendment
	text := fmt.Sprintf("Amendment %d of CA %s\nHash %s\n\n", p.After.Revision(), p.After.CAID, a.Hash())
	for _, change := range p.changes() {
		text += "  " + change + "\n"
	}
	if p.After.NeedsSlices() && !p.Before.NeedsSlices() {
		text += "\nOperators record it only once they issue in format 3, and every reader must know that format.\n"
	}
	if p.After.MTCDraft == mtc.Draft9 && p.Before.MTCDraft != mtc.Draft9 {
		text += "\nWARNING: Chromium 156 and programs that use Go 1.26's crypto/x509, such as Caddy, cannot read certificates of draft 9.\n"
	}
	text += p.ended(now)
	spare := len(p.After.Operators) - p.After.Quorum
	text += fmt.Sprintf("\nAfterwards the operators are %v. It takes %d, so %d can be lost.\n", p.After.Members(), p.After.Quorum, spare)
	if now.After(a.Expires()) {
		return text + fmt.Sprintf("It EXPIRED at %s: draft it again.\n", a.Expires().Format(time.RFC3339))
	}
	return text + fmt.Sprintf("It expires at %s.\n", a.Expires().Format(time.RFC3339)) + p.Needs()
}

// ended warns if the proposal would end honest standalone certificates that have not expired.
func (p *Proposal) ended(now time.Time) string {
	for q := range p.Before.History() {
		last := q.First() - 1 // of the policy before q
		if q.Revision() == 0 || now.After(q.NotAfter(last)) {
			break
		}
		if retired := p.After.RetiredSince(last); p.After.EndsSlicesOf(last) && retired != p.Before.RetiredSince(last) {
			_, by := p.Before.Replacement(last)
			return fmt.Sprintf("\nWARNING: with this, operators %v have all retired the keys that they had in batch %d.\n"+
				"Standalone certificates that were signed on a slice until then may stop verifying. Compact ones stay valid.\n"+
				"Their owners are asked to replace them by %s, and the last expires at %s.\nUnless a key is stolen, wait for that.\n",
				retired, last, by.UTC().Format(time.RFC3339), q.NotAfter(last).UTC().Format(time.RFC3339))
		}
	}
	return ""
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

// changes lists what the proposal changes, and then what an approver must compare.
func (p *Proposal) changes() []string {
	lines := p.After.Changes()
	for number := range (p.After.Joined() | p.After.Rekeyed()).All() {
		o := p.After.Operator(number)
		lines = append(lines, fmt.Sprintf("Operator %d will have:", number))
		if p.After.Joined().Has(number) {
			lines = append(lines, "  URL           "+o.URL, "  ACME URL      "+cmp.Or(o.ACMEURL, "the same"),
				"  Peer address  "+o.PeerAddress, "  Cosigner ID   "+o.CosignerID)
		}
		lines = append(lines, "  Keys' hash    "+inspect.KeysHash(o))
	}
	return lines
}
