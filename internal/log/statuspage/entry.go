package statuspage

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

// A verdictRow is one operator's part in one request or entry.
type verdictRow struct {
	policy.Operator
	Verdict, Signed state
	Reason          string
}

// lookUpCertificate verifies a certificate as a browser with this copy of the
// log would. Of one that fails, it shows only what the log bears out.
func (s *server) lookUpCertificate(der []byte) *result {
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return failure(http.StatusBadRequest, "That is not a Lantern certificate: %v.", err)
	}
	verifier, view := verify.New(s.policy), s.store.View()
	if len(view) > 0 {
		if err := verifier.Update(view); err != nil {
			return failure(http.StatusInternalServerError, "This copy's own windows do not verify: %v.", err)
		}
	}
	r := &result{code: http.StatusOK, Facts: []fact{{Label: "Claims to be for", Value: strings.Join(cert.Names, ", ")}}}
	if batch, head, ok := s.batchAt(cert.Index); ok {
		if proven, err := cert.Head(); err == nil && proven == head {
			r = s.describe(&cert.Entry, batch, draw(cert.AppendEntry(nil), cert.Index, head, cert.Proof))
		}
	}
	r.Heading, r.State = "Certificate", state{"good", "Valid"}
	if err := verifier.Verify(der, "", s.now()); err != nil {
		r.State = state{"bad", "Does not verify: " + err.Error()}
	}
	return r
}

// lookUpEntry shows the live entry at an index of the log.
func (s *server) lookUpEntry(index uint64) *result {
	batch, _, ok := s.batchAt(index)
	if !ok {
		return failure(http.StatusNotFound, "No live batch here has an entry %d.", index)
	}
	b, head, proof, err := s.store.Prove(batch, index)
	if err != nil {
		return failure(http.StatusServiceUnavailable, "Batch %d cannot be read here just now.", batch)
	}
	entry, err := mtc.ParseEntry(b)
	if err != nil {
		return failure(http.StatusInternalServerError, "Entry %d does not parse: %v.", index, err)
	}
	r := s.describe(entry, batch, draw(b, index, head, proof))
	r.Heading, r.State = "Log entry", state{"good", "In the log, and signed by its validators"}
	validators := policy.Set(entry.Validators)
	if signers := s.store.Signers(batch); (validators & signers).Len() < s.policy.Quorum {
		r.State = state{"wait", fmt.Sprintf("In the log, but not usable: operators %v have not signed", validators&^signers)}
	}
	return r
}

// batchAt returns the live batch that holds an index of the log.
func (s *server) batchAt(index uint64) (batch uint64, head mtc.Subtree, ok bool) {
	w := s.store.Latest()
	if w == nil {
		return 0, head, false
	}
	i := slices.IndexFunc(w.Batches, func(b mtc.Subtree) bool { return b.Start <= index && index < b.End })
	if i < 0 {
		return 0, head, false
	}
	return w.First() + uint64(i), w.Batches[i], true
}

// describe shows an entry whose proof leads to the head of batch.
func (s *server) describe(entry *mtc.Entry, batch uint64, proof *drawing) *result {
	const layout = time.DateTime + " UTC"
	r := &result{code: http.StatusOK, Proof: proof, Facts: []fact{
		{Label: "Names", Value: strings.Join(entry.Names, ", ")},
		{Label: "Valid", Value: entry.NotBefore.UTC().Format(layout) + " to " + entry.NotAfter.UTC().Format(layout)},
		{Label: "Place", Value: fmt.Sprintf("entry %d, in batch %d", proof.Index, batch)},
		{Label: "Key SHA-256", Value: entry.KeyHash.String(), Code: true},
	}}
	signers := s.store.Signers(batch)
	for _, op := range s.policy.Operators {
		row := verdictRow{Operator: op, Verdict: state{"plain", "not a validator"}, Signed: state{"bad", "not signed"}}
		if policy.Set(entry.Validators).Has(op.Number) {
			row.Verdict = state{"good", "yes"}
		}
		if signers.Has(op.Number) {
			row.Signed = state{"good", "signed"}
		}
		r.Rows = append(r.Rows, row)
	}
	return r
}

// addVerdicts adds an operator's account of the verdicts. A yes that the log
// records stands, whatever the account says.
func (s *server) addVerdicts(r *result, verdicts []api.Verdict) {
	if r.Rows == nil {
		for _, op := range s.policy.Operators {
			r.Rows = append(r.Rows, verdictRow{Operator: op, Verdict: state{"plain", "no verdict"}})
		}
	}
	for _, v := range verdicts {
		i := slices.IndexFunc(r.Rows, func(row verdictRow) bool { return row.Number == v.Operator })
		if i < 0 || r.Rows[i].Verdict.Class == "good" {
			continue
		}
		row := &r.Rows[i]
		switch {
		case v.Yes && r.Proof != nil:
			row.Verdict = state{"wait", "yes, too late"}
		case v.Yes:
			row.Verdict = state{"good", "yes"}
		case v.Final:
			row.Verdict = state{"bad", "no"}
		default:
			row.Verdict = state{"wait", "no, for now"}
		}
		if !v.Yes {
			row.Reason = strings.TrimPrefix(v.String(), "no: ")
		}
	}
}
