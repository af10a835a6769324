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
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/request"
)

// readBody reads a bulk call's body, within the listener's budget and deadline, and pays for each item's result.
func readBody(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, api.MaxBodySize))
	if err != nil {
		return nil, readProblem(err)
	}
	if count := countElements(body); count <= api.MaxBulk { // More are refused undecoded.
		err = payForItems(r.Context(), count)
	}
	return body, err
}

func readProblem(err error) error {
	if errors.Is(err, serve.ErrBusy) {
		return tryLater(err.Error(), time.Second)
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return &api.Problem{Type: api.TypeTooLarge, Detail: fmt.Sprintf("the body is over %d bytes", api.MaxBodySize)}
	}
	return malformed("the body was cut short, or took over %v", serve.TransferTimeout)
}

// decodeBulk decodes body into v, and checks the length of v's list.
func decodeBulk[T any](body []byte, v any, list *[]T, field string) error {
	// Elements cost far more in memory than "0," does on the wire, so count them first.
	if countElements(body) > api.MaxBulk {
		return &api.Problem{Type: api.TypeTooLarge, Detail: fmt.Sprintf("%q, with any other fields, lists over %d", field, api.MaxBulk)}
	}
	if err := json.Unmarshal(body, v); err != nil {
		return malformed("the body is not JSON of the form {%q: [...]}: %.200v", field, err)
	}
	if len(*list) == 0 {
		return malformed("%q is missing or empty", field)
	}
	return nil
}

// readSubmission returns the encoded requests in an [api.Submission].
func readSubmission(body []byte) ([][]byte, error) {
	var in api.Submission
	err := decodeBulk(body, &in, &in.Requests, "requests")
	return in.Requests, err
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
