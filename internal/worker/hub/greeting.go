package hub

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// greetingPath is followed by a role.
const greetingPath = link.Root + "Greet/"

// A Greeting is what a core tells whoever examines a worker's machine. To ask for it takes no work on.
type Greeting struct {
	Policy     []byte     `json:"policy"`
	CanaryZone string     `json:"canary_zone"`
	Health     api.Health `json:"health"`
}

// Greet gives greetings to workers of either role.
func (h *Hub) Greet(greeting func() Greeting) {
	for _, role := range []credential.Role{credential.Check, credential.Serve} {
		h.Handle("GET "+greetingPath+string(role), role, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(greeting()) // The worker finds it cut short.
		}))
	}
}

// AskGreeting asks the core at an address, as a worker in one of its roles.
func AskGreeting(ctx context.Context, core string, as *credential.Credential, role credential.Role) (g Greeting, _ error) {
	transport := link.NewTransport(core, as.TLS())
	defer transport.CloseIdleConnections()
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://core"+greetingPath+string(role), nil)
	if err != nil {
		return g, err
	}
	resp, err := transport.RoundTrip(call)
	if err != nil {
		return g, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotFound || resp.StatusCode == http.StatusNotImplemented {
		return g, link.ErrOtherRelease
	} else if resp.StatusCode != http.StatusOK {
		return g, fmt.Errorf("it answers %s", resp.Status)
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, link.MaxItem)).Decode(&g)
	return g, err
}
