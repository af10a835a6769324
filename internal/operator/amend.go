package operator

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// membership is an operator's place in a consortium whose policy changes.
type membership struct {
	identity *config.Identity
	// given is the newest policy that it had at its start.
	given *policy.Policy

	// These belong to followPolicy.
	newest, inForce *policy.Policy
	roster          policy.Set
	shown           int // how many of its keys the network has
	recorded        int // how many amendments the audit trail has

	recalled  atomic.Pointer[window.Chain] // what the others' public interfaces have proved
	unpledged atomic.Pointer[error]        // why the key files lack the policy in force
	// submitted is a preview of what the amendment that the slicer offers would make.
	submitted atomic.Pointer[policy.Policy]
}

// Newest implements frontdoor.Issuer. It is the newest policy that the log proves, or the
// policy file's if that is newer.
func (o *Operator) Newest() *policy.Policy { return o.store.Policy() }

// join readies the keys, once the log is open.
func (o *Operator) join(id *config.Identity) error {
	o.member.identity, o.member.given = id, o.Newest()
	for _, k := range id.AllKeys() {
		if err := k.Dedicate(id.Policy, o.store.Count() > 0, o.log); err != nil {
			return err
		}
	}
	return id.CheckPledges(o.member.given)
}

// followPolicy passes each amendment on to the operator's parts, until ctx ends.
func (o *Operator) followPolicy(ctx context.Context) (err error) {
	pace.When(ctx, o.amended.wait, func() bool {
		err = o.applyPolicy()
		return err != nil
	})
	return err
}

func (o *Operator) applyPolicy() error {
	m, chain := &o.member, o.store.Chain()
	if recalled := m.recalled.Load(); recalled != nil && recalled.Len() > chain.Len() && recalled.Policy().Extends(chain.Policy()) {
		chain = recalled
	}
	newest, published := chain.Newest(o.policy), max(m.given.First(), policy.Delay)-policy.Delay
	if latest := o.store.Latest(); latest != nil {
		published = max(published, latest.Number+1)
	}
	view := o.view()
	published = max(published, view.Windows)
	if view.Policy.Revision() > newest.Revision() {
		newest = view.Policy
	} else if h := o.host.Load(); h != nil && h.View().Policy.Revision() < newest.Revision() {
		h.Do(func(c *slicer.Machine) { c.Learn(chain) })
	}
	if err := o.recordAmendments(chain.Policy()); err != nil {
		o.log.Error("cannot record an amendment yet", "error", err)
	}
	o.validator.Published(published)
	o.pledge(o.store.Chain().Policy().At(published))
	// The slicer recovers on the word of the given policy's operators, so keys that this
	// policy has replaced must not get to speak for their operators.
	peersFrom := max(published, m.given.First())
	inForce, roster := newest.At(published), slicer.Roster(newest, peersFrom)
	keys := m.peerKeys(chain.Newest(o.policy))
	if m.newest != nil && newest.Revision() <= m.newest.Revision() && inForce.Revision() <= m.inForce.Revision() && roster == m.roster && len(keys) == m.shown {
		return nil
	}
	if m.inForce != nil && inForce.Revision() > m.inForce.Revision() {
		o.log.Info("an amendment is in force", "revision", inForce.Revision(), "first_batch", inForce.First(), "operators", inForce.Members())
	}
	m.newest, m.inForce, m.roster, m.shown = newest, inForce, roster, len(keys)
	o.validator.Follow(inForce)
	if o.checkers != nil {
		o.checkers.Follow(inForce)
	}
	o.evidence.follow(newest)
	return o.network.Follow(newest, peersFrom, roster, keys...)
}

// peerKeys returns the keys that the operator may show its peers: those that a published
// amendment has brought in, or an earlier policy. It may be alone in having decided one,
// and the others then need its votes before they know the new key.
func (m *membership) peerKeys(published *policy.Policy) (keys []crypto.Signer) {
	for _, k := range m.identity.AllKeys() {
		if _, err := k.Number(published); err == nil {
			keys = append(keys, k.Peer)
		}
	}
	return keys
}

// pledge has the key files name the policy in force. A failure is no reason to stop
// issuing: it would matter only if the disk were lost too.
func (o *Operator) pledge(inForce *policy.Policy) {
	var err error
	for _, k := range o.member.identity.AllKeys() {
		err = errors.Join(err, k.Pledge(inForce))
	}
	if old := o.member.unpledged.Swap(&err); err != nil && (old == nil || *old == nil) {
		o.log.Error("cannot record the policy in force", "error", err)
	}
}

// membershipProblem returns what the operator's people must do about the policy, or nil.
func (o *Operator) membershipProblem() error {
	p := o.Newest()
	switch err := o.member.unpledged.Load(); {
	case !p.Members().Has(o.number):
		return fmt.Errorf("an amendment has removed this operator; it can be stopped once batch %d is published, and `lantern amend retired` succeeds", p.First())
	case !o.keys.Serves(p):
		return errors.New("an amendment gives this operator keys that it does not have: set next_keys, and restart")
	case err != nil && *err != nil:
		return errors.New("the key file does not name the policy in force: see the operator's log")
	}
	return nil
}

// lacksKeys reports whether the policy in force counts on this operator, with keys that it does not have.
func (o *Operator) lacksKeys() bool {
	view := o.view()
	inForce := view.Policy.At(view.Windows)
	return !view.Recovering && inForce.Members().Has(o.number) && !o.keys.Serves(inForce)
}

// checkAgent returns an error while an agent fails to sign with the key that is in force. The slicer stays closed
// meanwhile, or it would say yes to entries that then wait for its signature.
func (o *Operator) checkAgent() error {
	me := o.Newest().At(o.store.Count()).Operator(o.number)
	for _, k := range o.member.identity.AllKeys() {
		if me == nil || !k.Are(me) {
			continue
		}
		if err := k.CheckAgent(); err != nil {
			return fmt.Errorf("%w: %w", slicer.ErrKey, err)
		}
	}
	return nil
}

// describeOffer returns what the amendment that the slicer offers would change, or nil. The slicer
// has it from its disk after a restart.
func (o *Operator) describeOffer(a *policy.Amendment) *api.Submitted {
	if a == nil || !o.parts.Now().Before(a.Expires()) {
		return nil
	}
	newest, p := o.Newest(), o.member.submitted.Load()
	if a.Amends() != newest.RevisionHash() {
		return nil
	}
	if p == nil || p.Amendment().Hash() != a.Hash() {
		var err error
		if p, err = a.Preview(newest); err != nil {
			return nil
		}
		o.member.submitted.Store(p)
	}
	return &api.Submitted{Number: p.Revision(), Changes: p.Changes()}
}

// Amend implements frontdoor.Issuer.
func (o *Operator) Amend(ctx context.Context, a *policy.Amendment) error {
	h, err := o.ready()
	if err != nil {
		return err
	}
	// Anyone can send one, so the loop gets only what a quorum has approved.
	var refusal error
	p := h.View().Policy
	if err := o.inPublicTurn(ctx, func() {
		if refusal = a.Verify(p); refusal == nil {
			_, refusal = a.Preview(p)
		}
	}); err != nil {
		return err
	}
	if refusal == nil || p.Revision() > 0 && p.Amendment().Hash() == a.Hash() {
		if !h.Ask(ctx, func(c *slicer.Machine) { refusal = c.Amend(a) }) {
			return slicehost.ErrCatchingUp()
		}
	}
	// It may follow one that was missed here, or be its rival.
	if err, now := o.Current(ctx), h.View().Policy; err != nil || now.Revision() != p.Revision() && now.Amendment().Hash() != a.Hash() {
		return cmp.Or(err, slicehost.ErrCatchingUp())
	}
	if refusal != nil {
		return &api.Problem{Type: request.Unauthorized.String(), Detail: refusal.Error()}
	}
	o.log.Info("took an amendment", "amendment", a.Hash(), "approvers", a.Approvers())
	return nil
}
