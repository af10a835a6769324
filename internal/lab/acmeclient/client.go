// Package acmeclient is the lab's ACME client. Unlike a stock client it shares
// one connection pool and one store of nonces among very many accounts, and
// lets a test see, keep and resend each signed message.
package acmeclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	maxResponse = 1 << 20
	// nonceTries covers nonces that have grown too old in store.
	nonceTries   = 5
	maxRedirects = 10 // as in Go
	retryPause   = 250 * time.Millisecond
	// callTimeout is as long as the least patient stock client waits.
	callTimeout = 30 * time.Second
)

// A Problem is a server's refusal, or the reason that something is invalid.
type Problem struct {
	Type        string
	Detail      string
	Status      int
	Subproblems []Problem
	Algorithms  []string
	RetryAfter  time.Duration `json:"-"`
}

func (p *Problem) Error() string { return p.Kind() + ": " + p.Detail }

// Kind returns the last part of the problem's type, such as "badNonce".
func (p *Problem) Kind() string { return strings.TrimPrefix(p.Type, "urn:ietf:params:acme:error:") }

// A Response is a server's answer.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// RetryAfter returns the wait that the server asks for, or zero.
func (r *Response) RetryAfter() time.Duration {
	seconds, _ := strconv.Atoi(r.Header.Get("Retry-After"))
	return time.Duration(seconds) * time.Second
}

// A Manner is how one owner's software makes its calls.
type Manner struct {
	Agent       string        // its User-Agent
	Timeout     time.Duration // of each call; default: 30 s
	Redirects   time.Duration // if it is set, bounds a call with its redirects, and each of those has the Timeout
	NoRedirects bool          // it takes one as a failure
	FreshNonces bool          // it asks for a nonce before each message, and so takes badNonce as final
	NonceTries  int           // of a message that gets badNonce; default: 5
	Retries     int           // of a message that got a 5xx, or no answer
	Calls       *atomic.Int32 // counts them, if it is set
	// HeldBack, if it is set, is told of each 429 and 503.
	HeldBack func(status int)
}

type mannerKey struct{}

// With returns a context whose calls are made in the given manner.
func With(ctx context.Context, m Manner) context.Context {
	return context.WithValue(ctx, mannerKey{}, m)
}

func mannerOf(ctx context.Context) Manner {
	m, _ := ctx.Value(mannerKey{}).(Manner)
	return m
}

// A Client speaks to one ACME server. It is safe for concurrent use.
type Client struct {
	http      *http.Client
	Directory struct{ NewNonce, NewAccount, NewOrder, KeyChange, RevokeCert, RenewalInfo string }

	mu     sync.Mutex
	nonces []string
}

// Dial fetches a server's directory.
func Dial(ctx context.Context, client *http.Client, directory string) (*Client, error) {
	c := &Client{http: client}
	resp, err := c.Send(ctx, http.MethodGet, directory, nil)
	if err != nil {
		return nil, err
	}
	return c, json.Unmarshal(resp.Body, &c.Directory)
}

// follow makes a call, and again while it is redirected.
func (c *Client) follow(ctx context.Context, method, url string, body []byte) (*Response, error) {
	client, manner := *c.http, mannerOf(ctx)
	if manner.NoRedirects {
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return errors.New("the client follows no redirect") }
	}
	if manner.Redirects == 0 {
		return exchange(ctx, &client, method, url, body)
	}
	ctx, cancel := context.WithTimeout(ctx, manner.Redirects)
	defer cancel()
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for range maxRedirects {
		resp, err := exchange(ctx, &client, method, url, body)
		if err != nil || resp.Status != http.StatusTemporaryRedirect {
			return resp, err
		}
		if next := resp.Header.Get("Location"); strings.Contains(next, "://") { // A relative one leads to the same URL.
			url = next
		}
	}
	return nil, errors.New("too many redirects")
}

func exchange(ctx context.Context, client *http.Client, method, url string, body []byte) (*Response, error) {
	manner := mannerOf(ctx)
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(manner.Timeout, callTimeout))
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/jose+json")
	req.Header.Set("User-Agent", cmp.Or(manner.Agent, "lantern-lab"))
	if manner.Calls != nil {
		manner.Calls.Add(1)
	}
	raw, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer raw.Body.Close()
	answer := bytes.NewBuffer(make([]byte, 0, min(max(raw.ContentLength, 0), maxResponse)+bytes.MinRead))
	if _, err = answer.ReadFrom(io.LimitReader(raw.Body, maxResponse)); err != nil {
		return nil, err
	}
	return &Response{Status: raw.StatusCode, Header: raw.Header, Body: answer.Bytes()}, nil
}

// Send makes one call. If the server refuses it, the error is a *Problem.
func (c *Client) Send(ctx context.Context, method, url string, body []byte) (*Response, error) {
	resp, err := c.follow(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	manner := mannerOf(ctx)
	if manner.HeldBack != nil && (resp.Status == http.StatusTooManyRequests || resp.Status == http.StatusServiceUnavailable) {
		manner.HeldBack(resp.Status)
	}
	var problem *Problem
	if resp.Status >= http.StatusBadRequest {
		problem = &Problem{Status: resp.Status, RetryAfter: resp.RetryAfter()}
		if json.Unmarshal(resp.Body, problem) != nil {
			problem.Detail = fmt.Sprint(resp.Status, " ", http.StatusText(resp.Status))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if problem != nil && problem.Kind() == "badNonce" {
		c.nonces = nil
	}
	if nonce := resp.Header.Get("Replay-Nonce"); nonce != "" && method != http.MethodHead && !manner.FreshNonces {
		c.nonces = append(c.nonces, nonce)
	}
	if problem != nil {
		return resp, problem
	}
	return resp, nil
}

func (c *Client) nonce(ctx context.Context) (string, error) {
	c.mu.Lock()
	if n := len(c.nonces) - 1; n >= 0 && !mannerOf(ctx).FreshNonces {
		defer c.mu.Unlock()
		nonce := c.nonces[n]
		c.nonces = c.nonces[:n]
		return nonce, nil
	}
	c.mu.Unlock()
	resp, err := c.Send(ctx, http.MethodHead, c.Directory.NewNonce, nil)
	if err != nil {
		return "", err
	}
	if nonce := resp.Header.Get("Replay-Nonce"); nonce != "" {
		return nonce, nil
	}
	return "", errors.New("the server gave no nonce")
}

// An Account is a key at one server. Until it has a URL, its messages carry the
// key itself.
type Account struct {
	*Client
	Key crypto.Signer // P-256, P-384, RSA or Ed25519
	URL string
}

// Register creates the key's account, or finds it.
func (c *Client) Register(ctx context.Context, key crypto.Signer) (*Account, error) {
	a := &Account{Client: c, Key: key}
	resp, err := a.Post(ctx, c.Directory.NewAccount, map[string]bool{"termsOfServiceAgreed": true}, nil)
	if err != nil {
		return nil, err
	}
	a.URL = resp.Header.Get("Location")
	return a, nil
}

// Sign returns a message for url with a fresh nonce. A nil payload makes it a
// POST-as-GET.
func (a *Account) Sign(ctx context.Context, url string, payload any) ([]byte, error) {
	nonce, err := a.nonce(ctx)
	if err != nil {
		return nil, err
	}
	body := []byte{}
	if payload != nil {
		if body, err = json.Marshal(payload); err != nil {
			return nil, err
		}
	}
	return signJWS(a.Key, header{KeyID: a.URL, Nonce: nonce, URL: url}, body)
}

// Post signs and sends a payload, and decodes the answer into out unless that
// is nil.
func (a *Account) Post(ctx context.Context, url string, payload, out any) (*Response, error) {
	for try, retries := 1, mannerOf(ctx).Retries; ; try++ {
		var resp *Response
		signed, err := a.Sign(ctx, url, payload)
		if err == nil {
			resp, err = a.Send(ctx, http.MethodPost, url, signed)
		}
		p, refused := errors.AsType[*Problem](err)
		if refused && p.Kind() == "badNonce" && try < cmp.Or(mannerOf(ctx).NonceTries, nonceTries) && !mannerOf(ctx).FreshNonces {
			continue
		}
		if err != nil && (!refused || p.Status >= http.StatusInternalServerError) && retries > 0 && pace.For(ctx, retryPause) {
			retries--
			continue
		}
		if err == nil && out != nil {
			if err = json.Unmarshal(resp.Body, out); err != nil {
				err = fmt.Errorf("the answer from %s: %w", url, err)
			}
		}
		return resp, err
	}
}
