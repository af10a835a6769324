package runner

import "sync"

const (
	// maxChecks is how many keys a quorum may be asked about at once.
	maxChecks = 4096
	// maxChecked is a minute's worth of accounts at full load, and about 25 MB.
	maxChecked = 1 << 18
)

// checked has the questions about keys that a quorum has answered.
// It is safe for concurrent use.
type checked struct {
	mu           sync.Mutex
	done, asking map[string]bool
}

func (c *checked) has(id string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.done[id]
}

// begin reports whether the caller is to ask about a key, and then call end.
func (c *checked) begin(id string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking[id] || len(c.asking) >= maxChecks {
		return false
	}
	if c.asking == nil {
		c.asking = map[string]bool{}
	}
	c.asking[id] = true
	return true
}

func (c *checked) end(id string, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.asking, id)
	if c.done == nil || len(c.done) >= maxChecked {
		c.done = map[string]bool{}
	}
	c.done[id] = answered
}

func (c *checked) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done = nil
}
