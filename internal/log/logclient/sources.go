package logclient

import (
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Sources are the URLs that a reader was given or, if there are none, the operators
// as amendments change them. It is safe for concurrent use.
type Sources struct {
	policy *policy.Policy
	urls   []string
	http   *http.Client
	known  *knowledge
	lists  *fetchedLists

	mu      sync.Mutex
	clients map[string]*Client // by URL
}

// NewSources returns sources whose clients share hc, which may be nil.
func NewSources(urls []string, p *policy.Policy, hc *http.Client) (*Sources, error) {
	for _, u := range urls {
		if err := checkURL(u); err != nil {
			return nil, err
		}
	}
	s := Operators(p, hc)
	s.urls = urls
	return s, nil
}

// Operators is NewSources with no URLs.
func Operators(p *policy.Policy, hc *http.Client) *Sources {
	if hc == nil {
		hc = NewHTTPClient()
	}
	return &Sources{policy: p, http: hc, clients: make(map[string]*Client), known: &knowledge{chain: window.NewChain(p)}, lists: newFetchedLists()}
}

// NewAll returns the clients of NewSources, for a reader that has no window yet.
func NewAll(urls []string, p *policy.Policy, hc *http.Client) ([]*Client, error) {
	s, err := NewSources(urls, p, hc)
	if err != nil {
		return nil, err
	}
	return s.For(nil), nil
}

// For returns a client of each distinct source, for a reader that holds view. While
// an amendment is on its way, both the old and the new operators are sources. One URL
// always gives the same client.
func (s *Sources) For(view window.View) (clients []*Client) {
	s.known.set(view.Chain(s.policy))
	urls := s.urls
	if len(urls) == 0 {
		newest := s.known.get().Newest(s.policy)
		operators := newest.Operators
		if len(view) > 0 {
			operators = slices.Concat(view[0].Under(newest).Operators, operators)
		}
		for _, o := range operators {
			urls = append(urls, o.URL)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range urls {
		u = strings.TrimRight(u, "/")
		if s.clients[u] == nil {
			s.clients[u] = &Client{url: u, policy: s.policy, http: s.http, known: s.known, lists: s.lists, large: make(chan struct{}, 1)}
		}
		if !slices.Contains(clients, s.clients[u]) {
			clients = append(clients, s.clients[u])
		}
	}
	return clients
}
