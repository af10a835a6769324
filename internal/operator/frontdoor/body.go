package frontdoor

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/request"
)

// withBody reads a call's body, and replies with what answer makes of it. Each
// handler has its own budget of bytes, so held status calls never shut out
// submissions.
func withBody(answer func(*http.Request, []byte) (any, error)) http.HandlerFunc {
	budget := &source.Budget{Common: maxBytes, Reserve: maxBytes / 4, Little: 1 << 20}
	return func(w http.ResponseWriter, r *http.Request) {
		meter := &meter{from: http.MaxBytesReader(w, r.Body, api.MaxBodySize), budget: budget, source: source.Of(r.RemoteAddr)}
		defer func() { budget.Return(meter.source, meter.charged) }()

		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(transferTimeout))
		var body bytes.Buffer
		if _, err := body.ReadFrom(meter); err != nil {
			reply(w, nil, readProblem(err))
			return
		}
		_ = control.SetReadDeadline(time.Time{}) // or it would end a held call

		response, err := answer(r, body.Bytes())
		reply(w, response, err)
	}
}

// A meter charges a budget for bytes as they arrive. Charging the declared
// length instead would let a few silent connections use the budget up.
type meter struct {
	from          io.Reader
	budget        *source.Budget
	source        source.Source
	read, charged int64
}

func (m *meter) Read(b []byte) (int, error) {
	n, err := m.from.Read(b)
	m.read += int64(n)
	due := max(m.read-freeBytes, 0) - m.charged
	if !m.budget.Take(m.source, due) {
		return 0, tryLater("too many bytes are in flight", time.Second)
	}
	m.charged += due
	return n, err
}

func readProblem(err error) error {
	if _, ok := errors.AsType[*api.RetryError](err); ok {
		return err
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return &api.Problem{Type: api.TypeTooLarge, Detail: fmt.Sprintf("the body is over %d bytes", api.MaxBodySize)}
	}
	return malformed("the body was cut short, or took over %v", transferTimeout)
}

// decodeBulk decodes body into v, and checks the length of v's list.
func decodeBulk[T any](body []byte, v any, list *[]T, field string) error {
	// Elements cost far more in memory than "0," does on the wire, so count them first.
	if countElements(body) > api.MaxBulk {
		return &api.Problem{Type: api.TypeTooLarge, Detail: fmt.Sprintf("%q lists over %d", field, api.MaxBulk)}
	}
	if err := json.Unmarshal(body, v); err != nil {
		return malformed("the body is not JSON of the form {%q: [...]}: %.200v", field, err)
	}
	if len(*list) == 0 {
		return malformed("%q is missing or empty", field)
	}
	return nil
}

// countElements relies on neither hex nor base64 having a comma.
func countElements(body []byte) int { return 1 + bytes.Count(body, []byte(",")) }

func malformed(format string, args ...any) *api.Problem {
	return &api.Problem{Type: request.Malformed.String(), Detail: fmt.Sprintf(format, args...)}
}

// tryLater adds up to a second at random, so that callers who were refused
// together do not come back together.
func tryLater(reason string, after time.Duration) *api.RetryError {
	return &api.RetryError{Reason: reason, After: (after + rand.N(time.Second)).Round(time.Millisecond)}
}
