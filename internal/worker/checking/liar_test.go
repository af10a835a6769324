package checking

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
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
		l := link.Dial[task, report](transport, Path)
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

func TestAWorkerThatOnlyAnswersPingsLosesItsWork(t *testing.T) {
	c := newCore(t)
	given := make(chan struct{}, 1)
	room := &report{Room: &validate.Room{Sockets: 100, Ahead: 100}}
	c.lie(room, func(*task) *report {
		given <- struct{}{}
		return room
	})
	verdict := c.submit(c.request("a.site.test"))
	<-given
	c.hire("sound", c.address)
	if v := verdict(); !v.Yes() || c.validator.Stats().Attempts != 1 {
		t.Errorf("got %+v, and %+v", v, c.validator.Stats())
	}
}

func TestASlowWorkerIsKeptAndAStuckStepIsNot(t *testing.T) {
	const timeout = 30 * time.Second
	r := &remote{steps: map[uint64]pending{1: {due: timeout + maxOverrun}, 2: {due: time.Hour}}}
	for r.age < timeout+maxOverrun {
		must(r.advance(&report{ID: 1}))
		for range maxMute / watchEvery {
			if err := r.tick(); err != nil {
				t.Fatalf("after %v: %v", r.age, err)
			}
		}
	}
	if must(r.advance(&report{ID: 2})); r.tick() == nil {
		t.Error("a step may last for ever")
	}
}

func TestAWorkerThatIsLateWithProofsGetsNoMore(t *testing.T) {
	c := newCore(t)
	var asked atomic.Int64
	room := &report{Room: &validate.Room{Sockets: 1}}
	c.lie(room, func(*task) *report {
		asked.Add(1)
		return room
	})
	c.await("it is hired", func() bool { return c.validator.Sockets() > 0 })
	for range 3 {
		c.Prove([]*request.Request{c.request("a.site.test")})
	}
	if asked.Load() > 1 {
		t.Errorf("the core waited for it %d times", asked.Load())
	}
}

func TestAnEmptyResultIsNoYes(t *testing.T) {
	c := newCore(t)
	c.lie(&report{Room: &validate.Room{Sockets: 100, Ahead: 100}}, func(t *task) *report { return &report{ID: t.ID, Result: new(validate.Result)} })
	c.await("it is hired", func() bool { return c.validator.Sockets() > 0 })
	verdict := c.submit(c.request("wrong.site.test"))
	c.await("it is gone, or believed", func() bool { return c.validator.Sockets() == 0 || c.validator.Stats().Attempts > 0 })
	c.hire("sound", c.address)
	if v := verdict(); v.Problem != request.IncorrectResponse {
		t.Errorf("got %+v", v)
	}
}

type keeper struct{ result *validate.Result }

func (*keeper) Begun()                    {}
func (k *keeper) Done(r *validate.Result) { k.result = r }

func TestTheCoreKeepsLittleOfAResult(t *testing.T) {
	long := strings.Repeat("x", 100<<10)
	address := netip.MustParseAddr("2001:db8::1").WithZone(long)
	var k keeper
	r := &remote{steps: map[uint64]pending{1: {Caller: &k}}}
	var news report
	must(0, news.UnmarshalBinary(must((&report{ID: 1, Result: &validate.Result{
		Failure: &challenge.Failure{Problem: request.DNS, Detail: long}, Records: slices.Repeat([]string{long}, 1000),
		Addresses: slices.Repeat([]netip.Addr{address}, 1000),
		Hops:      slices.Repeat([]challenge.Hop{{URL: long, Address: netip.AddrPortFrom(address, 80), Error: long}}, 1000),
	}}).AppendBinary(nil))))
	must(0, r.receive(&news))
	if size := len(must((&report{Result: k.result}).AppendBinary(nil))); size > 140<<10 {
		t.Errorf("it keeps %d bytes", size)
	}
}

func TestAFailingWorkersStepsGoToASoundOne(t *testing.T) {
	c := newCore(t)
	var given atomic.Int64
	c.lie(&report{Room: &validate.Room{Sockets: 100, Ahead: 100}}, func(t *task) *report {
		if given.Add(1); t.Step == nil {
			return &report{Room: &validate.Room{Sockets: 100, Ahead: 100, Failing: true}}
		}
		return &report{ID: t.ID} // begun, and never ended
	})
	verdict := c.submit(c.request("a.site.test"))
	c.await("it has the step", func() bool { return given.Load() > 0 })
	c.Prove([]*request.Request{c.request("b.site.test")}) // to which it says that it is failing
	c.hire("sound", c.address)
	if v := verdict(); !v.Yes() || c.validator.Stats().Attempts != 1 {
		t.Errorf("got %+v, and %+v", v, c.validator.Stats())
	}
}
