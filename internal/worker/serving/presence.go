package serving

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/base/serve"
)

// A presence is the core's part in the consortium's name, which its workers play for it.
type presence struct {
	Hosts  []string
	Aside  string // why it has stepped aside, if it has
	Busy   bool
	Unsure bool
}

const unlinked = "this server has no link to its core"

// Announce tells the workers the operator's part in the consortium's name, and why it has stepped aside from that, or "".
func (c *Clients) Announce(shared serve.Shared, aside string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if aside == c.presence.Aside && shared.Busy == c.presence.Busy && shared.Unsure == c.presence.Unsure && slices.Equal(shared.Hosts, c.presence.Hosts) {
		return
	}
	c.presence = &presence{shared.Hosts, aside, shared.Busy, shared.Unsure}
	for s := range c.sessions {
		s.link.Send(&task{Presence: c.presence})
	}
}

// aside returns why the name's clients are better off elsewhere, or "".
func (d *Door) aside() string {
	if d.leaving.Load() {
		return errStopping.Error()
	}
	return d.presence.Load().Aside
}

// Shared is for the listener's setting of that name.
func (d *Door) Shared() serve.Shared {
	p := d.presence.Load()
	return serve.Shared{Hosts: p.Hosts, Aside: d.aside() != "", Unsure: p.Unsure && !d.leaving.Load(), Busy: p.Busy}
}
