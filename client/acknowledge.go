package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// proven returns what a status proves of r: nothing, a receipt, or that and a certificate.
func (c *Client) proven(ctx context.Context, source *viewSource, r *request.Request, status *api.Status) (_ Ack, err error) {
	ack := Ack{Operator: source.door.number, Inclusion: status.Inclusion, Certificate: status.Certificate}
	if in := status.Inclusion; in != nil {
		if err := c.verifyInclusion(ctx, source, r, in); err != nil {
			return Ack{}, err
		}
		ack.Receipt = &request.Receipt{Batch: in.Entry.Batch, Index: in.Entry.Index}
		if in.Complete {
			if ack.Certificate, err = in.Standalone(c.Policy(), r); err != nil {
				return Ack{}, err
			}
		}
	}
	if len(ack.Certificate) == 0 {
		ack.Certificate = nil
		return ack, nil
	}
	status.Certificate = ack.Certificate // for the observer
	if err := c.check(ctx, source, r, ack.Certificate); err != nil {
		return Ack{}, err
	}
	if ack.Receipt == nil {
		cert, _ := mtc.ParseCertificate(ack.Certificate) // It has verified.
		batch, _ := c.Policy().BatchOfValidity(cert.NotBefore, cert.NotAfter)
		ack.Receipt = &request.Receipt{Batch: batch, Index: cert.Index}
	}
	return ack, nil
}

// verifyInclusion checks an inclusion, which may be under a policy that only its sender knows of yet.
func (c *Client) verifyInclusion(ctx context.Context, source *viewSource, r *request.Request, in *api.Inclusion) error {
	if errors.Is(in.Parse(c.Policy()), window.ErrUnknownPolicy) {
		c.askAmendments(ctx, source.door)
	}
	p := c.Policy()
	if err := cmp.Or(in.VerifyPath(p, r), checkNew(ctx, r, in.Entry.Index)); err != nil {
		return err
	}
	if source.verified == nil {
		source.verified = map[*window.SignedSlice]error{}
	}
	if _, known := source.verified[in.Slice]; !known {
		source.verified[in.Slice] = c.verifySlice(p, in.Slice)
	}
	return source.verified[in.Slice]
}

// slicesKept is some seconds' worth, with each door's own choice of signatures.
const slicesKept = 64

// A sliceCheck names a signed slice's bytes, and the policy that they are checked by.
type sliceCheck struct{ policy, slice mtc.Hash }

// verifySlice checks a slice once, however many calls bring it.
func (c *Client) verifySlice(p *policy.Policy, s *window.SignedSlice) error {
	check := sliceCheck{p.RevisionHash(), sha256.Sum256(s.Marshal())}
	verify := sync.OnceValue(func() error { return s.Verify(p) })
	if earlier, ok, _ := c.slices.PeekOrAdd(check, verify); ok {
		return earlier()
	}
	return verify()
}

var errUnconfirmed = errors.New("too few operators confirm the revocation")

// confirmTime is how long the other operators have to hear of a slice that a door has published.
const confirmTime = 3 * time.Second

// confirm gives a receipt to each revocation that a door says is in a batch, if more operators
// say the same than may be lying. Before the close there is no list to show it by.
func (c *Client) confirm(ctx context.Context, r *reply) {
	var claimed []int
	for i, status := range r.Statuses {
		if r.Errs[i] == nil && status.State == api.Revoked {
			if r.Errs[i] = errUnconfirmed; status.Batch != nil && r.items[i].req.Revocation != nil {
				claimed = append(claimed, i)
			}
		}
	}
	left, saying := len(claimed), make([]policy.Set, len(claimed))
	if left == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTime)
	defer cancel()
	for operator, statuses := range c.canvass(ctx, pick(r.IDs, claimed)) {
		for n, i := range claimed {
			s, batch := statuses[n], *r.Statuses[i].Batch
			if r.Errs[i] == nil || s == nil || s.State != api.Revoked || s.Batch == nil || *s.Batch != batch {
				continue
			}
			if saying[n] = saying[n].With(operator).With(r.Operator); (saying[n] & c.inForce().Members()).Len() > c.policy.Faults() {
				r.acks[i], r.Errs[i] = Ack{Operator: r.Operator, Receipt: &request.Receipt{Batch: batch}}, nil
				left--
			}
		}
		if left == 0 {
			return
		}
	}
}
