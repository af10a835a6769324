package logclient

import (
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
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

// count has a body counted before it is unzipped, or a drip could pass for a stream.
func (m *meter) count(resp *http.Response) (_ *http.Response, err error) {
	body := io.TeeReader(resp.Body, m)
	if resp.StatusCode == http.StatusOK && strings.EqualFold(resp.Header.Get("Content-Encoding"), "gzip") {
		if body, err = gzip.NewReader(body); err != nil {
			return nil, errors.Join(err, resp.Body.Close())
		}
	}
	resp.Body = struct {
		io.Reader
		io.Closer
	}{body, resp.Body}
	return resp, nil
}
