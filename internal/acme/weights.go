package acme

import (
	"net/netip"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// Weigher returns the turns that the overrides give an owner in the line, at either
// door: its limit over the usual one.
func (c Config) Weigher() func(line.Owner) line.Weights { return c.rates().weigh }

func (l *rates) weigh(o line.Owner) line.Weights {
	if own, special := l.accounts[o.Account]; special {
		return line.Weights{Account: float64(own) / float64(l.Account)}
	}
	text, _, _ := strings.Cut(o.Source, "/")
	address, _ := netip.ParseAddr(text) // without one, it is in no range
	return line.Weights{Source: float64(l.ofSource(address, l.Source)) / float64(l.Source), Account: 1}
}
