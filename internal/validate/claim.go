package validate

import (
	"context"
	"hash/maphash"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

const (
	// claimLookup bounds what a site's name servers can add to a turn. A name that they are slower with gets past its host's line.
	claimLookup = 2 * time.Second
	// maxClaimed is how many of a request's domains are looked up.
	maxClaimed = 4
	// wholeEvery is how often a name that is refused at a paced host tries all its addresses, since another may serve it.
	wholeEvery = 4
)

// Crowded reports whether some host or domain has more names than it takes, or
// has lately throttled, or sockets are short. If not, no request has any demands.
func (v *Validator) Crowded() bool {
	return v.prompt.lookups.Crowded() || v.prompt.visits.Crowded() || v.socketsShort()
}

// A Target is something that only some requests have to wait for.
type Target struct {
	Kind TargetKind
	Key  uint64
}

// A TargetKind says what a Target is.
type TargetKind uint8

// The kinds of target.
const (
	NameServers TargetKind = iota // of a domain
	Host                          // that serves a site
	LongSockets                   // this operator's, for sites that linger
)

// A Demand is how many of a request's names a target would get.
type Demand struct {
	Target
	Names int
}

// Demands returns a request's demands on the targets that are crowded. That on the sockets, if any, is last.
func (v *Validator) Demands(ctx context.Context, names []string, method request.Method) (demands []Demand) {
	weights, firsts := make(map[Target]int, 1), make([]string, 0, 1)
	for _, name := range names {
		domain := Target{NameServers, v.domainKey(name)}
		if weights[domain] == 0 && len(firsts) < maxClaimed {
			firsts = append(firsts, strings.TrimPrefix(name, "*."))
		}
		weights[domain]++
	}
	var sites map[string][]netip.Addr
	short := v.socketsShort()
	if !method.ByDNS() && (short || v.prompt.visits.Crowded()) {
		sites = v.locate(ctx, firsts)
	}
	for _, addresses := range sites {
		weights[Target{Host, v.hostKey(v.route(addresses))}] += len(names) / len(firsts)
	}
	for target, names := range weights {
		if v.poolOf(target).Limits(target.Key) {
			demands = append(demands, Demand{target, names})
		}
	}
	if short && len(sites) > 0 && sites[firsts[0]] != nil && v.lingers(ctx, firsts[0], method, sites[firsts[0]]) {
		demands = append(demands, Demand{Target{Kind: LongSockets}, len(names)})
	}
	return demands
}

// locate leaves out a name that cannot be found, which will cost no host anything.
func (v *Validator) locate(ctx context.Context, names []string) map[string][]netip.Addr {
	type site struct {
		name      string
		addresses []netip.Addr
	}
	sites, found := make(map[string][]netip.Addr, len(names)), make(chan site, len(names))
	ctx, cancel := context.WithTimeout(ctx, v.Timeout()) // A checker that is behind must not let a crowded host's names past.
	defer cancel()
	for _, name := range names {
		v.crew.take(&Step{Kind: Locate, Name: name, Timeout: min(claimLookup, v.Timeout()/2)}, whenDone(func(r *Result) { found <- site{name, r.Addresses} }))
	}
	for range names {
		select {
		case s := <-found:
			if len(s.addresses) > 0 {
				sites[s.name] = s.addresses
			}
		case <-ctx.Done():
		}
	}
	return sites
}

// Claim takes room at a target for names that have yet to come, if the target
// will get to them within some time, and reports whether it has. It does not block.
func (v *Validator) Claim(d Demand, within time.Duration) bool {
	if d.Kind == LongSockets {
		return v.claimSockets(d.Names)
	}
	return v.poolOf(d.Target).Claim(d.Key, d.Names, within) == 0
}

// Serves reports whether a target throttles, and yet is getting through its names.
func (v *Validator) Serves(t Target) bool {
	return t.Kind == Host && v.service(t.Key) >= schedule.Serving
}

// service looks back further than a minute, which is the usual window of a limit.
func (v *Validator) service(host uint64) schedule.Service {
	return v.prompt.visits.Service(host, 3*v.Timeout())
}

func (v *Validator) poolOf(t Target) *schedule.Pool {
	if t.Kind == Host {
		return v.prompt.visits
	}
	return v.prompt.lookups
}

// domainKey stands for a name's name servers, which a stub resolver cannot see.
func (v *Validator) domainKey(name string) uint64 {
	return maphash.String(v.seed, v.RegisteredDomain(name))
}

// hostKey stands for the hosts at a name's addresses, in whatever order they come. All of them count:
// were it one, a stranger could list that beside a host of its own, and set the pace for both.
func (v *Validator) hostKey(addresses []netip.Addr) (key uint64) {
	for i, addr := range addresses {
		host := challenge.Host(addr)
		if !slices.ContainsFunc(addresses[:i], func(a netip.Addr) bool { return challenge.Host(a) == host }) {
			key += maphash.Comparable(v.seed, host)
		}
	}
	return key
}

// route returns the addresses that a visit is to try: all of a name's, unless one is a host that is paced.
// The name then takes that host's turn and goes only there, so it can neither escape the pace nor set it for others.
func (v *Validator) route(addresses []netip.Addr) []netip.Addr {
	for i := 0; i < len(addresses) && len(addresses) > 1; i++ {
		if one := addresses[i : i+1]; v.prompt.visits.Paces(v.hostKey(one)) {
			return one
		}
	}
	return addresses
}

// noteRefusal has the first host that answered a visit paced, whatever other addresses its names have.
func (v *Validator) noteRefusal(hops []challenge.Hop) {
	if i := slices.IndexFunc(hops, func(h challenge.Hop) bool { return h.Status != 0 }); i >= 0 {
		v.prompt.visits.Mark(v.hostKey([]netip.Addr{hops[i].Address.Addr()}))
	}
}
