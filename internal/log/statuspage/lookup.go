package statuspage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxFormSize has room for the largest certificate, in PEM, form-encoded.
	maxFormSize = 2 * mtc.MaxCertificateSize
	// askTimeout is how long a mirror waits for one operator.
	askTimeout = 2 * time.Second
)

// A result is the answer to a look-up. What does not apply is empty.
type result struct {
	code    int
	Heading string
	State   state
	Facts   []fact
	Rows    []verdictRow
	Proof   *drawing
	Search  *search
}

// A fact is a labelled value. Code marks one that is a hash or an ID.
type fact struct {
	Label, Value string
	Code         bool
}

func failure(code int, format string, args ...any) *result {
	return &result{code: code, Heading: "Look-up", State: state{"bad", fmt.Sprintf(format, args...)}}
}

// lookUp answers the form, or returns nil if it asks nothing. It never shows
// pasted text again, which may be a private key.
func (s *server) lookUp(r *http.Request) *result {
	if err := r.ParseForm(); errors.As(err, new(*http.MaxBytesError)) {
		return failure(http.StatusRequestEntityTooLarge, "That is over %d KiB: too long for a certificate.", maxFormSize>>10)
	} else if err != nil {
		return failure(http.StatusBadRequest, "The form could not be read: %.200v.", err)
	}
	if r.Form.Has("entry") {
		index, err := strconv.ParseUint(r.Form.Get("entry"), 10, 64)
		if err != nil {
			return failure(http.StatusBadRequest, "An entry is given by its index in the log.")
		}
		return s.lookUpEntry(index)
	}

	var id request.ID
	switch query := strings.TrimSpace(r.Form.Get("q")); {
	case query == "":
		return nil
	case strings.Contains(query, "-----BEGIN"):
		der, err := userfile.Certificate([]byte(query))
		if err != nil {
			return failure(http.StatusBadRequest, "That is not a certificate: %v.", err)
		}
		return s.lookUpCertificate(der)
	case id.UnmarshalText([]byte(query)) == nil:
		return s.lookUpRequest(r.Context(), id)
	default:
		return s.lookUpName(r.Context(), query, r.Form.Get("before"))
	}
}

func (s *server) lookUpName(ctx context.Context, typed, before string) *result {
	// Unicode names shrink to a quarter at the most, and long ones are slow to convert.
	name, err := userfile.Name(typed[:min(len(typed), 4*request.MaxNameSize+1)])
	if err != nil || len(name) > request.MaxNameSize || !strings.Contains(name, ".") {
		return failure(http.StatusBadRequest, "That is not a DNS name, a request ID (72 hex digits) or a certificate in PEM.")
	}
	end := uint64(math.MaxUint64)
	if before != "" {
		if end, err = strconv.ParseUint(before, 10, 64); err != nil {
			return failure(http.StatusBadRequest, "A search goes on from an index in the log.")
		}
	}
	found, err := s.searcher.search(ctx, name, end)
	if err != nil {
		return failure(http.StatusServiceUnavailable, "The search did not finish: %v.", err)
	}
	return &result{code: http.StatusOK, Heading: name, Search: found}
}

func (s *server) lookUpRequest(ctx context.Context, id request.ID) *result {
	status, source, err := s.status(ctx, id)
	if err != nil {
		problem := api.NewProblem(err)
		return failure(problem.StatusCode(), "Request %v: %s.", id, problem.Detail)
	}
	r := &result{code: http.StatusOK}
	switch {
	case len(status.Certificate) > 0:
		r = s.lookUpCertificate(status.Certificate)
	case status.State == api.Included && len(status.Entries) > 0:
		r = s.lookUpEntry(status.Entries[len(status.Entries)-1].Index)
	case status.State == api.Rejected:
		r.State = state{"bad", "Rejected"}
	default:
		r.State = state{"wait", "Pending"}
	}
	if r.Proof == nil {
		r.Facts = append(r.Facts, fact{Label: "Names", Value: strings.Join(status.Names, ", ")})
		if status.Batch != nil {
			r.Facts = append(r.Facts, fact{Label: "Batch", Value: strconv.FormatUint(*status.Batch, 10)})
		}
	}
	if status.Detail != "" {
		r.Facts = append(r.Facts, fact{Label: "Detail", Value: status.Detail})
	}
	r.Heading = "Request"
	r.Facts = append(r.Facts, fact{Label: "Request ID", Value: id.String(), Code: true},
		fact{Label: "Verdicts", Value: "as reported by " + s.policy.Operator(source).Name})
	s.addVerdicts(r, status.Verdicts)
	return r
}

// status returns a request's status, and the operator whose word it is.
// Outcomes are not in the log, so a mirror asks operators until one answers.
func (s *server) status(ctx context.Context, id request.ID) (status *api.Status, source int, err error) {
	if s.operator != nil {
		statuses, errs := s.operator.Status(ctx, id)
		return statuses[0], s.operator.Health().Operator, errs[0]
	}
	err = &api.RetryError{Reason: "only operators know requests, and none answered"}
	for _, i := range rand.Perm(len(s.policy.Operators))[:s.policy.Faults()+1] {
		op := &s.policy.Operators[i]
		call, cancel := context.WithTimeout(ctx, askTimeout)
		status, callErr := client.NewOperator(op.URL, nil).Status(call, id, 0)
		cancel()
		if callErr == nil {
			return status, op.Number, nil
		}
		if errors.Is(callErr, api.ErrUnknown) || errors.Is(callErr, api.ErrExpired) {
			err = callErr
		}
	}
	return nil, 0, err
}
