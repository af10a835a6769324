package checking

import (
	"context"
	"math"
	"testing"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/request"
)

// lie connects a worker that says first, and then answers each task as it likes. It returns why its link ended.
func (c *core) lie(first *report, answer func(*task) *report) <-chan error {
	transport := link.NewTransport(c.address, c.admit("liar", credential.Check).TLS())
	ended := make(chan error, 1)
	c.background(func(ctx context.Context) {
		defer transport.CloseIdleConnections()
		l := link.Dial[task, report](ctx, transport, Path)
		l.Send(first)
		ended <- l.Run(ctx, func(t *task) error {
			if t.Setup == nil {
				l.Send(answer(t))
			}
			return nil
		})
	})
	return ended
}

func TestAShortAnswerProvesNothing(t *testing.T) {
	c := newCore(t)
	c.lie(&report{Room: &validate.Room{Sockets: 1}}, func(t *task) *report { return &report{ID: t.ID, Proofs: []string{""}} })
	c.await("it is hired", func() bool { return c.validator.Sockets() > 0 })
	if errs := c.Prove([]*request.Request{c.request("a.site.test"), c.request("b.site.test")}); errs != nil {
		t.Errorf("one answer was taken for two: %v", errs)
	}
}

func TestAReportOnNoStepEndsTheLink(t *testing.T) {
	c := newCore(t)
	ended := c.lie(&report{ID: 1, Result: new(validate.Result)}, nil)
	c.await("its link ends", func() bool { return len(ended) > 0 })
}

func TestAWorkersRoomIsBounded(t *testing.T) {
	c := newCore(t)
	c.lie(&report{Room: &validate.Room{Sockets: math.MaxInt32, Ahead: math.MaxInt32}}, nil)
	c.await("it is hired", func() bool { return c.validator.Sockets() > 0 })
	if got := c.validator.Sockets(); got != maxSockets {
		t.Errorf("the core counts on %d sockets", got)
	}
}
