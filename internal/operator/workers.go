package operator

import (
	"context"
	"fmt"
	"net"

	"github.com/lantern-trust/lantern/internal/worker/checking"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/policy"
)

func (o *Operator) openWorkers(p *policy.Policy) (err error) {
	if o.config.Workers.Listen == "" {
		return nil
	}
	if o.hub, err = hub.New(o.config.Workers, o.log); err == nil {
		o.checkers = checking.Accept(o.hub, o.validator, p)
		o.hub.Greet(o.greeting)
	}
	return err
}

func (o *Operator) serveWorkers(ctx context.Context) error {
	if o.hub == nil {
		return nil
	}
	ln, err := net.Listen("tcp", o.config.Workers.Listen)
	if err != nil {
		return fmt.Errorf("workers.listen: %w", err)
	}
	return o.hub.Serve(ctx, ln)
}
