package statuspage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// A verdictRow is one operator's part in one request or entry.
type verdictRow struct {
	policy.Operator
	Verdict, Signed state
	Reason          string
}

// certificate verifies a certificate as a browser with this copy of the log
// would. Of one that fails, it shows only what the log bears out.
func (l *lookUp) certificate(der []byte) *result {
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return badCertificate.explain()
	}
	verifier, view := verify.New(l.now.newest), l.Store.View()
	if len(view) > 0 {
		if err := verifier.Update(view); err != nil {
			return failure(http.StatusInternalServerError, "This copy's own windows do not verify", err.Error())
		}
	}
	r, contradicted := l.place(cert)
	batch, _ := l.now.policy.BatchOfValidity(cert.NotBefore, cert.NotAfter)
	r.Heading = "Certificate"
	err = verifier.Verify(der, "", l.now.time)
	unsigned, isUnsigned := errors.AsType[*verify.MissingSignersError](err)
	revoked, isRevoked := errors.AsType[*verify.RevokedError](err)
	revoking, doubt := l.revoking(cert.Index)
	switch {
	case isRevoked:
		l.revoked(r, revoked.Revocation)
	case err == nil && contradicted:
		r.State = state{"bad", "Signed, but not in the log"}
		r.Next = []string{"A quorum has signed it, but the log has another entry in its place, so too many operators are faulty. Keep it as evidence."}
	case (err == nil || isUnsigned) && revoking:
		l.revoked(r, window.Revocation{Batch: l.now.held})
	case err == nil:
		if l.good(r, "Valid", doubt); batch >= l.now.held && r.Proof == nil {
			r.Next = append(r.Next, "It verifies by its own signatures. Its entry is not in this copy of the log yet.")
		}
		l.awaitClose(r, batch)
	case isUnsigned:
		l.unusable(r, unsigned.Batch, unsigned.Validators, unsigned.Signers)
	case errors.Is(err, verify.ErrWindowTooOld) && !errors.Is(err, verify.ErrNotYetValid):
		if batch < l.now.policy.OpenBatch(l.now.time) && (!l.now.stopped() || l.now.behind()) { // or else the batch cannot have been published
			return l.cannotTell(r, fmt.Sprintf("The certificate claims batch %d, which is not here yet. That says nothing for it or against it.", batch))
		}
		r.State, r.Next = state{"bad", "Does not verify"}, []string{fmt.Sprintf("It claims batch %d, which is not published.", batch)}
	case errors.Is(err, verify.ErrExpired):
		r.State, r.Next = state{"bad", "Expired"}, []string{"It was valid until " + utc(cert.NotAfter) + ". Renew it."}
	default:
		r.State, r.Next = state{"bad", "Does not verify"}, []string{"Why: " + err.Error() + "."}
	}
	return r
}

// place shows as much of a certificate as the log bears out. The proof of a standalone
// certificate may lead to a slice, which no window has, and then the log's own stands in.
// It also reports whether the log is known to have another entry there.
func (l *lookUp) place(cert *mtc.Certificate) (_ *result, contradicted bool) {
	entry := cert.AppendEntry(nil)
	if batch, head, ok := l.subtreeOf(cert.Index); ok {
		if proven, err := cert.Head(); err == nil && proven == head {
			return l.describe(&cert.Entry, batch, draw(entry, cert.Index, head, cert.Proof)), false
		}
		if len(cert.Signatures) > 0 {
			logged, proof, err := l.prove(batch, head, cert.Index)
			if contradicted = err == nil && !bytes.Equal(logged, entry); err == nil && !contradicted {
				return l.describe(&cert.Entry, batch, draw(entry, cert.Index, head, proof)), false
			}
		}
	}
	return &result{code: http.StatusOK, Facts: []fact{{Label: "Claims to be for", Value: strings.Join(cert.Names, ", ")}}}, contradicted
}

// entry shows the live entry at an index of the log.
func (l *lookUp) entry(index uint64) *result {
	lacking := &result{code: http.StatusServiceUnavailable, Heading: "Log entry"}
	batch, head, ok := l.subtreeOf(index)
	if w := l.Store.Latest(); !ok && (l.now.behind() || l.now.outdated) && (w == nil || index >= w.Size) {
		return l.cannotTell(lacking, l.now.lag())
	} else if !ok {
		return failure(http.StatusNotFound, fmt.Sprintf("No live batch has an entry %d", index), l.unseen()...)
	}
	b, proof, err := l.prove(batch, head, index)
	if err != nil {
		return l.cannotTell(lacking, fmt.Sprintf("It has yet to copy batch %d.", batch))
	}
	entry, err := mtc.ParseEntry(b)
	if err != nil {
		return failure(http.StatusInternalServerError, fmt.Sprintf("Entry %d does not parse", index), err.Error())
	}
	r := l.describe(entry, batch, draw(b, index, head, proof))
	r.Heading = "Log entry"
	validators, signers := policy.Set(entry.Validators), l.Store.SignersOf(batch, index)
	if how, revoked, doubt := l.revocation(index, entry); revoked {
		l.revoked(r, how)
	} else if (validators & signers).Len() < l.now.policy.Quorum {
		l.unusable(r, batch, validators, signers)
	} else if l.now.time.After(entry.NotAfter) {
		r.State = state{"bad", "Expired"}
	} else {
		l.good(r, "In the log, and signed by its validators", doubt)
		l.awaitClose(r, batch)
		if w := l.Store.Latest(); l.KeyOf == nil && w != nil && w.FormatOf(w.First()) != window.Format3 && len(w.Revoked().Keys()) > 0 {
			r.Next = append(r.Next, "The log has only a hash of its key, which cannot show that the key's negation is listed as compromised. Paste the certificate to check that too.")
		}
	}
	return r
}

// revocation reports whether an entry is revoked, and how. With an error, it may be.
func (o *Options) revocation(index uint64, entry *mtc.Entry) (window.Revocation, bool, error) {
	var open uint64
	if w := o.Store.Latest(); w != nil {
		how, revoked := w.RevocationOfEither(index, entry.KeyHash, func() []byte {
			if o.KeyOf == nil {
				return nil
			}
			return o.KeyOf(index)
		})
		if open = w.Number + 1; revoked {
			return how, true, nil
		}
	}
	revoking, doubt := o.revoking(index)
	return window.Revocation{Batch: open}, revoking, doubt
}

func (o *Options) revoking(index uint64) (bool, error) {
	if o.Revoking == nil {
		return false, nil
	}
	return o.Revoking(index)
}

// awaitClose says when an entry of the open batch gets its compact form.
func (l *lookUp) awaitClose(r *result, batch uint64) {
	if batch >= l.now.held {
		r.Next = append(r.Next, fmt.Sprintf("Browsers need its compact form, which it has once batch %d is published. That closes at %s.", batch, utc(l.now.policy.Close(batch))))
	}
}

// unseen says, at a mirror, that valid certificates may be in no batch here.
func (l *lookUp) unseen() []string {
	if l.Operator != nil || !l.now.policy.Instant {
		return nil
	}
	if l.now.outdated {
		return []string{l.now.lag() + " Newer entries do not show here."}
	}
	return []string{"A certificate of the last minute may not show at a mirror yet. An operator's page has it at once."}
}

const revokedSince = "A mirror learns of a revocation when its batch is published. An operator's page has it at once."

const revocationsUnread = "It cannot yet read all that it needs to tell what has been revoked."

// good gives a certificate the answer that only the newest window of a sound log can bear out.
func (l *lookUp) good(r *result, text string, doubt error) {
	switch {
	case l.now.forked:
		r.State, r.Next = state{"bad", "Cannot be relied on"}, []string{"It verifies on this side of the fork."}
	case l.now.behind():
		l.cannotTell(r, l.now.lag()+" The certificate verifies by those that are here, but a later one may have revoked it.")
	case doubt != nil:
		l.cannotTell(r, revocationsUnread)
	case l.Operator == nil:
		r.State = state{"good", text + ", unless revoked since " + utc(l.now.policy.Opening(l.now.held))}
		r.Next, r.Elsewhere = []string{revokedSince}, l.elsewhere()
	default:
		r.State = state{"good", text}
	}
}

// revoked says when and how a certificate was taken back.
func (l *lookUp) revoked(r *result, how window.Revocation) {
	when := fmt.Sprintf("batch %d, which closed at %s", how.Batch, utc(l.now.policy.Close(how.Batch)))
	r.State, r.Next = state{"bad", "Revoked"}, []string{"It was revoked in " + when + ". That is final: request a new certificate."}
	if how.Batch >= l.now.held {
		when = "closes at " + utc(l.now.policy.Close(how.Batch))
		if how.Batch < l.now.policy.OpenBatch(l.now.time) {
			when = "is published, which is overdue"
		}
		r.Next = []string{fmt.Sprintf("The operators have revoked it, and relying parties refuse it once batch %d %s. That is final: request a new certificate.", how.Batch, when)}
	} else if how.Key {
		r.Next = []string{"Its key was listed as compromised in " + when + ". Make a new key, and request a certificate for that."}
	}
}

// unusable says who has yet to sign before browsers accept an entry.
func (l *lookUp) unusable(r *result, batch uint64, validators, signers policy.Set) {
	var missing []string
	then := l.now.newest.At(batch)
	for number := range (validators & then.Members() &^ signers).All() {
		missing = append(missing, fmt.Sprintf("%s (%s)", then.Operator(number).Name, cmp.Or(l.now.conditions[number], "no longer an operator")))
	}
	why := fmt.Sprintf("Browsers accept it once %d of its validators have signed batch %d, and %d have. Yet to sign: %s.",
		l.now.policy.Quorum, batch, (validators & signers).Len(), strings.Join(missing, ", "))
	if l.now.behind() {
		l.cannotTell(r, why+" They may have signed a batch that is not here yet.")
		return
	}
	r.State = state{"wait", "Not usable yet"}
	r.Next = []string{why, "An operator signs as soon as it is back. Until then, keep serving the site's last certificate."}
}

// subtreeOf returns the live or open batch that holds an index of the log, and where the entry's proof leads.
func (l *lookUp) subtreeOf(index uint64) (batch uint64, head mtc.Subtree, ok bool) {
	if open := l.Store.Shown(); open.Has(index) {
		return open.Batch, open.Log(), true
	}
	if w := l.Store.Latest(); w != nil {
		return w.SubtreeOf(index)
	}
	return 0, head, false
}

// prove returns an entry, and its proof to the head that subtreeOf gave.
func (l *lookUp) prove(batch uint64, head mtc.Subtree, index uint64) ([]byte, []mtc.Hash, error) {
	if entry, to, proof, err := l.Store.Prove(batch, index); to == head || head.Start > 0 {
		return entry, proof, err
	}
	return l.Store.ProveIn(index, head.End)
}

// describe shows an entry whose proof leads to the head of batch.
func (l *lookUp) describe(entry *mtc.Entry, batch uint64, proof *drawing) *result {
	r := &result{code: http.StatusOK, Proof: proof, Facts: []fact{
		{Label: "Names", Value: strings.Join(entry.Names, ", ")},
		{Label: "Valid", Value: utc(entry.NotBefore) + " to " + utc(entry.NotAfter)},
		{Label: "Place", Value: fmt.Sprintf("entry %d, in batch %d", proof.Index, batch)},
		{Label: "Key SHA-256", Value: entry.KeyHash.String(), Code: true},
	}}
	proof.Open = batch >= l.now.held
	signers := l.Store.SignersOf(batch, proof.Index)
	for _, op := range l.now.newest.At(batch).Operators {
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
func (l *lookUp) addVerdicts(r *result, status *api.Status) {
	then := l.now.policy
	if status.Batch != nil {
		then = l.now.newest.At(*status.Batch)
	}
	silent := "no verdict"
	if status.State == api.Included || status.State == api.Revoked { // The log keeps only the yeses.
		silent = "not a validator"
	}
	if r.Rows == nil {
		for _, op := range then.Operators {
			r.Rows = append(r.Rows, verdictRow{Operator: op, Verdict: state{"plain", silent}})
		}
	}
	for _, v := range status.Verdicts {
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
		case v.Final, status.State == api.Rejected:
			row.Verdict = state{"bad", "no"}
		default:
			row.Verdict = state{"wait", "no, for now"}
		}
		if !v.Yes {
			row.Reason = strings.TrimPrefix(v.String(), "no: ")
		}
	}
}
