// Package logclient reads the log from one operator, mirror or export, and
// checks what it reads. It returns nothing unchecked but a source's tip.
//
// Its errors tell three kinds of source apart: one that served what cannot be
// the log (a *WrongError), one that does not have what was asked for
// (ErrMissing or ErrPruned), and one that is busy or out of reach (all others).
package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/policy"
)

var (
	// ErrMissing means that the source does not have it, or not yet.
	ErrMissing = errors.New("not held by the source")
	// ErrPruned means that the source lacks the entries of an expired batch. It has pruned them, or no source has served them to it.
	ErrPruned = errors.New("expired, and not held by the source")
	// ErrBusy means that the source asked the reader to come back later.
	ErrBusy = errors.New("the source is busy")

	// ErrNotYet is the ErrMissing of a source which says that it ought to have it.
	ErrNotYet = fmt.Errorf("%w yet", ErrMissing)

	errNotFound = fmt.Errorf("%w: not found", ErrMissing)
	// errNotNow is the errNotFound of an operator or a mirror, which let no cache keep that answer.
	errNotNow = fmt.Errorf("%w", errNotFound)
	// ErrForbidden is also what an object store says of a file that it lacks.
	ErrForbidden = errors.New("HTTP status 403")
)

// A WrongError is an answer that arrived whole and failed its check.
type WrongError struct {
	Path   string // what was asked for
	Served []byte // the answer, or the one bundle of it that failed
	Err    error
}

func (e *WrongError) Error() string { return e.Path + " is wrong: " + e.Err.Error() }
func (e *WrongError) Unwrap() error { return e.Err }

// A Client reads from one source. It is safe for concurrent use. It has no
// timeouts of its own: the caller's context sets them.
type Client struct {
	choose.Standing // is for its reader to change

	url    string
	policy *policy.Policy
	http   *http.Client
	known  *knowledge
	lists  *fetchedLists

	large  chan struct{} // holds a token while a large bundle is on its way
	static atomic.Bool   // it serves no updates, as an export does not
	last   atomic.Pointer[taggedView]
}

// New returns a client of the source at base. If hc is nil, it makes its own.
func New(base string, p *policy.Policy, hc *http.Client) (*Client, error) {
	clients, err := NewAll([]string{base}, p, hc)
	if err != nil {
		return nil, err
	}
	return clients[0], nil
}

func checkURL(base string) error {
	u, err := url.Parse(base)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.User != nil || strings.ContainsAny(base, "?#") {
		return fmt.Errorf("source %q: want an http or https URL with no user, query or fragment", base)
	}
	return nil
}

// NewHTTPClient returns an HTTP client fit for parallel reads from sources
// that are not trusted: it follows no redirect, so none can aim it elsewhere.
func NewHTTPClient() *http.Client {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.MaxIdleConnsPerHost, t.MaxResponseHeaderBytes, t.ReadBufferSize = 32, 32<<10, 64<<10
	return &http.Client{
		Transport:     t,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// URL returns the source's URL.
func (c *Client) URL() string { return c.url }

// open returns the response to a GET, which has status 200, or 304 if etag is set.
func (c *Client) open(ctx context.Context, path, etag string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path, nil)
	if err != nil {
		return nil, err
	}
	if etag != "" {
		req.Header.Set("If-None-Match", etag)
	}
	m, _ := ctx.Value(meterKey{}).(*meter)
	if m != nil {
		req.Header.Set("Accept-Encoding", "gzip") // so the transport leaves the body as it arrives
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusNotModified && etag != "" {
		if m != nil {
			return m.count(resp)
		}
		return resp, nil
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10)) // That also keeps the connection.
	return nil, fmt.Errorf("%s: %w", path, statusError(resp, body))
}

func statusError(resp *http.Response, body []byte) error {
	switch resp.StatusCode {
	case http.StatusNotFound:
		if strings.Contains(resp.Header.Get("Cache-Control"), "no-store") {
			return errNotNow
		}
		return errNotFound
	case http.StatusForbidden:
		return ErrForbidden
	case http.StatusServiceUnavailable:
		return withRetryAfter(ErrNotYet, resp)
	case http.StatusGone:
		return ErrPruned
	case http.StatusTooManyRequests:
		return withRetryAfter(ErrBusy, resp)
	}
	if to := resp.Header.Get("Location"); to != "" {
		return fmt.Errorf("HTTP status %d: it redirects to %.200q, and readers follow no redirect", resp.StatusCode, to)
	}
	if problem := new(api.Problem); json.Unmarshal(body, problem) == nil && problem.Detail != "" {
		return fmt.Errorf("HTTP status %d: %.200q", resp.StatusCode, problem.Detail)
	}
	return fmt.Errorf("HTTP status %d", resp.StatusCode)
}

// fetch gets a document of at most limit bytes, and checks it.
func fetch[T any](ctx context.Context, c *Client, path string, limit int, check func([]byte) (T, error)) (value T, err error) {
	resp, err := c.open(ctx, path, "")
	if err != nil {
		return value, err
	}
	defer resp.Body.Close()
	return read(resp.Body, path, limit, check)
}

func read[T any](body io.Reader, path string, limit int, check func([]byte) (T, error)) (none T, err error) {
	data, err := io.ReadAll(io.LimitReader(body, int64(limit)+1))
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	if len(data) > limit {
		return none, &WrongError{Path: path, Served: data, Err: fmt.Errorf("longer than %d bytes", limit)}
	}
	value, err := check(data)
	if err != nil {
		return none, &WrongError{Path: path, Served: data, Err: err}
	}
	return value, nil
}

// IsAbsent reports whether a source lacks what it was asked for. An export cannot say that it has pruned it.
func IsAbsent(err error) bool {
	return errors.Is(err, ErrPruned) || errors.Is(err, ErrMissing) || errors.Is(err, ErrForbidden)
}
