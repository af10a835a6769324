package slicesim

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// auditAnswer checks what an honest door tells an owner.
func (r *run) auditAnswer(u *pursuit, a slicer.Answer) {
	s, door := u.site, u.door.number
	switch a.Stage {
	case slicer.Sealed:
		if !s.fiveYeses {
			r.violate("acknowledged", "door %d says that %v is sealed, and no seal has a quorum of yeses", door, s)
		}
	case slicer.Included:
		r.auditInclusion(u, a)
	case slicer.Complete:
		if e := r.auditInclusion(u, a); e != nil {
			r.auditCertificate(u, e, a.Signed)
		}
	case slicer.Granted:
		r.count("answers: granted")
		if !by(s.grantedIn, a.Signed.Number) || !r.isPublished(a.Signed) {
			r.violate("acknowledged", "door %d says that %v is granted by slice %d", door, s, a.Signed.Number)
		}
	case slicer.Rejected:
		r.auditRejection(u, a.Reasons)
	case slicer.Forgotten:
		r.count("answers: forgotten")
		if r.open <= r.lastBatch(s) || r.since(s) >= u.door.Whole() {
			r.violate("answer", "door %d has forgotten %v in batch %d, and its index is whole from %d", door, s, r.open, u.door.Whole())
		}
	case slicer.Stranded:
		r.count("answers: stranded")
		if len(s.entries) == 0 || r.open <= max(r.lastBatchOf(u), r.lastEntryBatch(s)) && r.barredIn(s) == 0 {
			r.violate("acknowledged", "door %d calls %v stranded in batch %d, with entries %v", door, s, r.open, s.entries)
		}
	}
}

// isPublished reports whether a head is the log's, and has a quorum of valid signatures.
func (r *run) isPublished(signed *window.SignedSlice) bool {
	s := r.slice(signed.Number)
	return s != nil && *s.head == *signed.Slice && signed.Signers().Len() >= r.policy.Quorum &&
		!slices.ContainsFunc(signed.Signatures, func(by window.Signature) bool { return !r.verifier.CosignedSlice(r.newest, s.head, by) })
}

func (r *run) auditInclusion(u *pursuit, a slicer.Answer) *entry {
	e := r.entries[a.Entry.Index]
	if e == nil || e.site != u.site || e.validators != a.Entry.Validators || !r.isPublished(a.Signed) || a.Signed.Number < e.slice {
		r.violate("acknowledged", "door %d gives %v the entry %+v and slice %d, which the log does not bear out", u.door.number, u.site, a.Entry, a.Signed.Number)
		return nil
	}
	return e
}

// auditCertificate checks that a standalone certificate can be made, and will not be stranded.
func (r *run) auditCertificate(u *pursuit, e *entry, signed *window.SignedSlice) {
	r.count("answers: complete")
	own, later := r.newest.At(e.batch), r.newest.At(signed.Batch)
	var signers, holders policy.Set
	for operator := range (signed.Signers() & e.validators).All() {
		if own.Operator(operator).CosignKey.Equal(later.Operator(operator).CosignKey) {
			signers = signers.With(operator)
		}
	}
	for _, p := range r.processes {
		if !p.honest() || p.forgotAt >= r.slice(e.slice).at || (p.signersOf(e, p.syncedSize)|p.signersOf(e, p.writtenSize)).Len() >= r.policy.Quorum {
			holders = holders.With(p.number)
		}
	}
	switch {
	case signers.Len() < r.policy.Quorum:
		r.violate("complete", "door %d hands out entry %d, validated by %v, of whom %v have signed with those keys", u.door.number, e.index, e.validators, signers)
	case !signed.Closes() && (!own.Instant || !later.Instant):
		r.violate("complete", "door %d hands out entry %d on slice %d, which is not signed for relying parties", u.door.number, e.index, signed.Number)
	case signers != own.Members() && holders.With(u.door.number).Len() < r.policy.Quorum:
		r.violate("never stranded", "door %d hands out entry %d, whose signatures only %v have synced", u.door.number, e.index, holders)
	case r.trueKeys:
		r.verifyStandalone(e, signed)
	}
	if signed.Number > e.slice && own.Instant {
		r.count("entries made complete by a later slice")
	}
}

func (r *run) nodes() mtc.Nodes { return mtc.NewTree(r.leaves).Nodes() }

// verifyStandalone makes the certificate, and shows it to a relying party.
func (r *run) verifyStandalone(e *entry, signed *window.SignedSlice) {
	verifies := func() error {
		c, err := mtc.CertificateOf(e.bytes, e.site.Key, e.index)
		if err != nil {
			return err
		}
		path, err := r.nodes().Path(e.index, 0, signed.Size)
		if err != nil {
			return err
		}
		der, err := signed.Standalone(r.newest, c, path)
		if err != nil {
			return err
		}
		return verify.New(r.newest).Verify(der, e.site.Names[0], r.policy.Close(e.batch))
	}
	r.count("certificates shown to a relying party")
	if err := verifies(); err != nil {
		r.violate("complete", "the certificate of entry %d on slice %d: %v", e.index, signed.Number, err)
	}
}

// auditRejection checks that a request which has run out of time has no entry. The ledger checks that it gets none later.
func (r *run) auditRejection(u *pursuit, reasons []slicer.Reason) {
	s, f := u.site, u.door.fileOf(u.site)
	r.count("answers: rejected")
	var objectors policy.Set
	for _, reason := range reasons {
		if reason.Final {
			objectors = objectors.With(reason.Operator)
		}
	}
	if s.isNative() && r.open <= r.lastBatch(s) && r.barredIn(s) == 0 {
		r.auditNoes(u, objectors)
		return
	}
	switch logged := len(s.entries) > 0 && r.barredIn(s) == 0 || s.grantedIn > 0; {
	case logged && u.byNoes:
		u.door.life.auditOutranked(s)
	case logged:
		r.violate("rejected", "door %d rejects %v, which the log has", u.door.number, s)
	case s.held && r.barredIn(s) == 0 && r.open <= r.heldStamp(r.open)+1:
		r.violate("rejected", "door %d rejects %v, which was held, while batch %d is open", u.door.number, s, r.open)
	case s.isOrder() && len(s.entries) == 0 && f.stamped && !s.Expired(r.newest, f.stamp) && r.open <= f.stamp+1:
		r.violate("rejected", "door %d rejects %v, stamped %d, while batch %d is open", u.door.number, s, f.stamp, r.open)
	}
	if s.rejectedBy == nil {
		s.rejectedBy, s.rejectedAt = u.door, r.now
	}
}

// auditNoes checks what ends a native request early: more than f noes, of which the honest ones are true. Those
// operators never say yes, so only a liar that takes its no back can help the request to an entry at another door.
func (r *run) auditNoes(u *pursuit, objectors policy.Set) {
	s, members := u.site, u.door.life.summary.Policy.At(u.door.life.summary.Batch).Members()
	key := r.signedBy(s, s.Request)
	fit := s.flaw == noFlaw && (key == nil || key.endedBy == nil)
	if (members&^objectors).Len() >= r.policy.Quorum || fit && objectors&r.honest()&s.answers != 0 {
		r.violate("rejected", "door %d rejects %v by the noes of %v, and its site answers %v", u.door.number, s, objectors, s.answers)
	}
}

// hasCompactForm reports whether a healed operator serves enough signatures for an entry.
func (r *run) hasCompactForm(u *pursuit, e *entry) bool {
	for _, p := range r.processes {
		if r.healed.Has(p.number) && p.served > e.batch && p.signersOf(e, p.signedSize).Len() >= r.policy.Quorum {
			return true
		}
	}
	return r.hasForgotten(u.began + u.took)
}
