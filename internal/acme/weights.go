package acme

import (
	"net/netip"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// Weigher returns the turns that the overrides give an owner in the line, at either
// door: its limit over the usual one.
func (c Config) Weigher() func(line.Owner) line.Weights {
	l := newLimits(c, nil)
	return func(o line.Owner) line.Weights {
		if own, special := l.accounts[o.Account]; special {
			return line.Weights{Account: float64(own) / float64(l.Account)}
		}
		for _, override := range l.sources {
			address, _, _ := strings.Cut(o.Source, "/")
			if a, err := netip.ParseAddr(address); err == nil && override.Source.Contains(a) {
				return line.Weights{Source: float64(override.PerHour) / float64(l.Source), Account: 1}
			}
		}
		return line.Weights{Source: 1, Account: 1}
	}
}
