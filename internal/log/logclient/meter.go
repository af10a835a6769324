package logclient

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// minAnswerRate, in bytes a second, is a thirty-second of a link of 2.5 Mbit/s.
const minAnswerRate = 10_000

// A meter counts bytes as they arrive.
type meter struct{ atomic.Int64 }

func (m *meter) Write(b []byte) (int, error) {
	m.Add(int64(len(b)))
	return len(b), nil
}

// while returns a context that ends once a whole step has brought under rate bytes a second, or after most.
func (m *meter) while(ctx context.Context, rate int64, step, most time.Duration) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithTimeout(ctx, most)
	ctx, stall := context.WithCancelCause(ctx)
	before := m.Load()
	go func() {
		for pace.For(ctx, step) && m.Load() > before+int64(float64(rate)*step.Seconds()) {
			before = m.Load()
		}
		stall(context.DeadlineExceeded)
	}()
	return ctx, stop
}

type meterKey struct{}

// WhileAnswering is context.WithTimeout, but starts again as long as the answers to calls under
// it keep arriving. Those with revocation lists can take minutes. A timeout shows in [context.Cause].
func WhileAnswering(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	m := new(meter)
	return m.while(context.WithValue(ctx, meterKey{}, m), minAnswerRate, timeout, max(timeout, maxListTime))
}

// metered has a body counted, if ctx is from WhileAnswering.
func metered(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	m, ok := ctx.Value(meterKey{}).(*meter)
	if !ok {
		return body
	}
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(body, m), body}
}
