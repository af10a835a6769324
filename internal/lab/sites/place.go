package sites

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

// Placement spreads the sites over machines, each of which runs one process.
// Web hosts and the operators' resolvers are dealt out among them in turn.
type Placement struct {
	Hosts []string `toml:"hosts"`
	// Port is that of the control API. Operator N has three from Port+3N.
	Port int `toml:"port"`
	// Shift moves the operators' ports on this machine.
	Shift int `toml:"-"`
	// Local says that each operator, or worker, is on one of the Hosts, and finds all the
	// sites and its resolver there, on loopback. It is for loads that the
	// network between the machines cannot carry.
	Local bool `toml:"local"`
}

// ports are where one operator's traffic arrives.
type ports struct{ dns, http, tls int }

// PortsPerOperator is how many ports the sites have for each.
const PortsPerOperator = 3

func (p *Placement) ports(operator int) ports {
	first := p.Port + p.Shift + PortsPerOperator*operator
	return ports{first, first + 1, first + 2}
}

// Validation returns the settings that point an operator at these machines.
func (p *Placement) Validation(operator int) (validate.Config, error) {
	h, err := p.resolve()
	if err != nil {
		return validate.Config{}, err
	}
	return h.validation(operator, p.ports(operator)), nil
}

// Remote returns the way to control these machines.
func (p *Placement) Remote() Remote {
	var urls Remote
	for _, host := range p.Hosts {
		urls = append(urls, "http://"+net.JoinHostPort(host, strconv.Itoa(p.Port)))
	}
	return urls
}

func (p *Placement) resolve() (hosts, error) {
	if highest := 1<<16 - PortsPerOperator*(policy.MaxOperator+1); len(p.Hosts) == 0 || p.Port < 1 || p.Port > highest {
		return hosts{}, fmt.Errorf("sites need at least one host, and a port from 1 to %d", highest)
	}
	if p.Local {
		return loopbackHosts(context.Background()), nil
	}
	var h hosts
	for _, host := range p.Hosts {
		address, err := net.ResolveIPAddr("ip4", host)
		if err != nil {
			return hosts{}, fmt.Errorf("host of sites: %w", err)
		}
		machine, ok := netip.AddrFromSlice(address.IP.To4())
		if !ok {
			return hosts{}, fmt.Errorf("host of sites %q has no IPv4 address", host)
		}
		h.machines = append(h.machines, machine)
	}
	return h, nil
}

// hosts gives the web hosts their addresses.
type hosts struct {
	machines []netip.Addr
	// distinct gives each host a loopback address of its own, so that an
	// operator's limits for each host meet as many as the scenario has.
	distinct bool
}

func loopback() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, 1}) }

func loopbackHosts(ctx context.Context) hosts {
	h := hosts{machines: []netip.Addr{loopback()}}
	if listener, err := listenAllLoopback(ctx, 0); err == nil {
		listener.Close()
		h.distinct = true
	}
	return h
}

// The second bytes of distinct addresses.
const hostNet, firewalledNet = 1, 2

// firewalled returns an address at which nothing answers, not even to refuse.
func firewalled(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, firewalledNet, byte(n >> 8), byte(n)})
}

func (h hosts) address(host int) netip.Addr {
	if h.distinct {
		return netip.AddrFrom4([4]byte{127, hostNet, byte((host + 1) >> 8), byte(host + 1)})
	}
	return h.machines[host%len(h.machines)]
}

func (h hosts) validation(operator int, at ports) validate.Config {
	config := validate.Config{
		Resolver:      netip.AddrPortFrom(h.machines[operator%len(h.machines)], uint16(at.dns)).String(),
		CAAIdentities: []string{CAAIdentity},
		HTTPPort:      at.http,
		HTTPSPort:     at.tls,
	}
	for _, machine := range h.machines {
		config.AllowRanges = append(config.AllowRanges, netip.PrefixFrom(machine, machine.BitLen()))
	}
	if h.distinct {
		config.AllowRanges = append(config.AllowRanges, netip.PrefixFrom(h.address(0), 16).Masked(), netip.PrefixFrom(firewalled(0), 16))
	}
	return config
}

// listenLoopback listens on every loopback address where the system can.
func listenLoopback(ctx context.Context, port int) (net.Listener, error) {
	if listener, err := listenAllLoopback(ctx, port); err == nil {
		return listener, nil
	}
	return listenTCP(loopback(), port)
}

func listenTCP(address netip.Addr, port int) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp4", netip.AddrPortFrom(address, uint16(port)).String())
}

func portOf(listener net.Listener) int {
	return int(netip.MustParseAddrPort(listener.Addr().String()).Port())
}
