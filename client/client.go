// Package client gets certificates for a site owner.
//
// [Client.Obtain] does the whole job: it puts the challenge responses up,
// submits the request, waits, and returns a certificate that it has verified.
// [Client.ObtainAll] does it for many sites at once. [Client.Submit] and
// [Client.Wait] are the steps, for a provider that keeps its own books.
//
// A Client trusts the policy file and no single operator. It checks acknowledgements
// and certificates itself, and believes a refusal or a rejection only from
// more operators than may be lying. It follows amendments to the policy by itself.
package client

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// Options adjust a Client. The zero value is right for most.
type Options struct {
	// HTTP makes the calls; nil means [http.DefaultClient]. It needs no
	// timeout, and one under half a minute cuts held calls short.
	HTTP *http.Client
	// URLs overrides the policy's URLs, by operator number.
	URLs map[int]string
	// Observe is told of each finished call about requests. It may be called
	// from several goroutines at once, and must not change what it is given.
	Observe func(Exchange)
	// Now is the local clock; nil means [time.Now]. See [Client.Now].
	Now func() time.Time
}

// An Exchange is one submit or status call, and what the client made of it.
type Exchange struct {
	Operator   int
	Submission bool // it carried the requests, and not only their IDs
	Start, End time.Time
	IDs        []request.ID
	// Err is why the call failed as a whole. Then the lists below are empty.
	Err error

	// For each ID there is the operator's word, with any certificate that the client made from its
	// inclusion. Errs says why there is none, or why the status was not accepted.
	Statuses []*api.Status
	Errs     []error
}

// A Client talks to the operators of one consortium. It is safe for concurrent use.
type Client struct {
	policy   *policy.Policy // as given, for what no amendment changes
	options  Options
	observe  func(Exchange)
	verifier *verify.Verifier
	slices   *lru.Cache[sliceCheck, func() error]

	mu       sync.Mutex
	chain    *window.Chain
	amended  *policy.Policy // the newest known
	byNumber map[int]*door
	proved   time.Time // the close of the last window that was ahead of the clock
	provedAt time.Time // when that came
	listed   uint64    // one more than the last batch whose list it has read

	refreshing chan struct{} // holds a token during refresh
	refreshed  time.Time     // when the last that succeeded began

	clockMu      sync.Mutex // held while the operators are asked for the time
	clockChecked time.Time
}

// A door is the way to one operator.
type door struct {
	choose.Standing
	number int
	url    string
	api    *Operator
	viewMu sync.Mutex // held while its view is fetched
	// linedAt is when it last said that a request was in its line.
	linedAt atomic.Int64
	// slow is set once its log has not been read in time.
	slow atomic.Bool

	amendmentsMu    sync.Mutex // held while it is asked for amendments
	askedAmendments time.Time
}

// New returns a client of the consortium that p describes.
func New(p *policy.Policy, options Options) *Client {
	c := &Client{
		policy:   p,
		observe:  options.Observe,
		options:  options,
		chain:    window.NewChain(p),
		amended:  p,
		byNumber: make(map[int]*door),
		verifier: verify.New(p),

		refreshing: make(chan struct{}, 1),
	}
	c.slices, _ = lru.New[sliceCheck, func() error](slicesKept) // It fails only for a size below 1.
	if c.options.Now == nil {
		c.options.Now = time.Now
	}
	if c.observe == nil {
		c.observe = func(Exchange) {}
	}
	return c
}

// NewRequest returns a request to certify the subject key, in
// SubjectPublicKeyInfo DER, for names, which must be lower-case A-labels. It
// counts from the batch that is open now. Sign it with [request.Sign].
func (c *Client) NewRequest(account crypto.PublicKey, subject []byte, method request.Method, names ...string) (*request.Request, error) {
	spki, err := x509.MarshalPKIXPublicKey(account)
	if err != nil {
		return nil, fmt.Errorf("account key: %w", err)
	}
	r := &request.Request{
		Batch:   c.openBatch(),
		Method:  method,
		Account: spki,
		Key:     subject,
		Names:   slices.Compact(slices.Sorted(slices.Values(names))),
		Salt:    make([]byte, 16), // RFC 8555 wants 128 bits of entropy in a token
	}
	_, _ = rand.Read(r.Salt) // never fails
	if err := r.Check(); err != nil {
		return nil, err
	}
	return r, nil
}
