package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/request"
)

// An Order is a signed request and the means to see it through.
type Order struct {
	Request *request.Request
	Solver  Solver
	// Operator is the one to try first; 0 means any.
	Operator int
	// Receipt, from an earlier attempt, resumes the order without submitting.
	Receipt *request.Receipt
	// Acknowledged, if set, is given a new receipt to keep.
	Acknowledged func(Ack) error
}

// Obtain presents the challenge responses, submits the request, and waits for
// its certificate, which it returns in DER. Its errors are those of
// [Client.Submit], [Client.Wait] and the solver. If only removing the responses
// fails, it returns the certificate with that error.
//
// The responses stay up until the certificate is usable, because an operator
// that validates late can stand in for one that never signs. If ctx ends they
// are left up, so that validation goes on and the order can be resumed.
func (c *Client) Obtain(ctx context.Context, o Order) (der []byte, err error) {
	if o.Solver.Method() != o.Request.Method {
		return nil, fmt.Errorf("the request is for %v, but the solver answers %v", o.Request.Method, o.Solver.Method())
	}
	challenges, err := Challenges(c.policy, o.Request)
	if err != nil {
		return nil, err
	}
	defer func() {
		if der != nil || ctx.Err() == nil {
			err = errors.Join(err, o.Solver.Remove(ctx, challenges))
		}
	}()
	if err := o.Solver.Present(ctx, challenges); err != nil {
		return nil, err
	}
	if o.Receipt == nil {
		ack := c.Submit(ctx, o.Operator, o.Request)[0]
		if ack.Err != nil {
			return nil, ack.Err
		}
		if o.Acknowledged != nil {
			if err := o.Acknowledged(ack); err != nil {
				return nil, err
			}
		}
	}
	outcome := c.Wait(ctx, o.Request)[0]
	return outcome.Certificate, outcome.Err
}
