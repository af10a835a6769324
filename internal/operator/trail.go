package operator

import (
	"crypto/sha256"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/version"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) trail() trail.Trail { return trail.In(o.config.Data) }

// recordStart fails only for new settings, so that an operator with a full disk can restart.
func (o *Operator) recordStart() error {
	if err := o.trail().Add(trail.Start, "operator", o.number, "policy", o.policy.Hash(), "release", version.String()); err != nil {
		o.log.Error("starting all the same", "error", err)
	}
	return o.recordSettings(o.config)
}

// recordSettings adds a line, unless the last has the same settings.
func (o *Operator) recordSettings(c *config.Config) error {
	settings, err := c.ForAudit()
	if err != nil {
		return err
	}
	digest := mtc.Hash(sha256.Sum256(settings))
	if last, err := o.trail().Last(trail.Settings); err != nil || last.SHA256 == digest {
		return err
	}
	return o.trail().Add(trail.Settings, "sha256", digest, "settings", settings)
}

// recordAmendments adds those that the log proves and the trail lacks. After a crash or a failure, the log still has them.
func (o *Operator) recordAmendments(proven *policy.Policy) error {
	if proven.Revision() <= o.member.recorded {
		return nil
	}
	last, err := o.trail().Last(trail.Amendment)
	for _, p := range slices.Backward(slices.Collect(proven.History())) {
		if err == nil && p.Revision() > last.Number {
			err = o.trail().Add(trail.Amendment, "number", p.Revision(), "amendment", p.Amendment().Hash(), "first_batch", p.First(), "changes", p.Changes())
		}
	}
	if err == nil {
		o.member.recorded = proven.Revision()
	}
	return err
}

func (o *Operator) recordNotice(d *request.Decision) error {
	p := o.Newest()
	approvers := d.Approved(p)
	if approvers.Len() < p.Quorum && p.Revision() > 0 { // In a handover, the operators before are still in force.
		approvers = d.Approved(p.Previous())
	}
	return o.trail().Add(trail.Notice, trail.OfDecision(d, approvers)...)
}

// recordRevocation returns a yes, unless a request is a part of the operators' decision and the trail cannot take it.
func (o *Operator) recordRevocation(r *request.Request, id request.ID) request.Verdict {
	if r.Method != request.Approval {
		return request.Verdict{}
	}
	reason, approvers := r.Approvals(o.Newest())
	members := trail.OfDecision(&request.Decision{List: r.Revocation.List, Reason: reason}, approvers)
	if err := o.trail().Add(trail.Revocation, append([]any{"request", id}, members...)...); err != nil {
		o.log.Error("cannot endorse a decision", "error", err)
		return request.Verdict{Problem: request.ServerInternal, Detail: "this operator cannot write its audit trail"}
	}
	return request.Verdict{}
}
