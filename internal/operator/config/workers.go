package config

import (
	"iter"

	"github.com/lantern-trust/lantern/internal/worker/credential"
)

// LeftToWorkers yields each role that only workers fill, and the setting for want of which
// the core does not.
func (c *Config) LeftToWorkers() iter.Seq2[credential.Role, string] {
	return func(yield func(credential.Role, string) bool) {
		if c.Validation.Resolver == "" && !yield(credential.Check, "validation.resolver") {
			return
		}
		if c.Listen.Public == "" {
			yield(credential.Serve, "listen.public")
		}
	}
}
