package sites

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/policy"
)

const (
	maxRecordSize = 4096
	maxAliases    = 16
)

// A Host is a user's own server, which answers for a name and all under it.
type Host struct {
	Name string `json:"name"`
	// HTTP and TLS are the loopback addresses that take the operators'
	// connections to ports 80 and 443. With neither, the name is forgotten.
	HTTP string `json:"http,omitempty"`
	TLS  string `json:"tls,omitempty"`
	// LieTo are the operators that get a 404, or no handshake, instead.
	LieTo policy.Set `json:"lie_to,omitempty"`
}

// A zone holds the names that users have set. The zero value is empty.
type zone struct {
	mu      sync.RWMutex
	hosts   map[string]Host
	records map[string][]dns.RR // by lower-case owner, without the final dot
	tops    map[string]bool     // the top-level domains of all that was ever set
}

// Point sends the operators' checks of a name to a user's server.
func (n *Internet) Point(h Host) error {
	h.Name = canonical(h.Name)
	if err := errors.Join(checkOwner(h.Name), checkTarget(h.HTTP), checkTarget(h.TLS)); err != nil {
		return err
	}
	n.Admit(h)
	return nil
}

// Admit is Point for a server on any of the lab's machines. The control API does not offer it.
func (n *Internet) Admit(h Host) {
	z := &n.zone
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.hosts == nil {
		z.hosts = make(map[string]Host)
	}
	z.open(h.Name)
	if z.hosts[h.Name] = h; h.HTTP == "" && h.TLS == "" {
		delete(z.hosts, h.Name)
	}
}

// AddRecord adds a DNS record, given as a line of a zone file.
func (n *Internet) AddRecord(line string) error { return n.zone.edit(line, true) }

// RemoveRecord removes a DNS record, if it is there.
func (n *Internet) RemoveRecord(line string) error { return n.zone.edit(line, false) }

func (z *zone) edit(line string, present bool) error {
	rr, err := parseRecord(line)
	if err != nil {
		return err
	}
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.records == nil {
		z.records = make(map[string][]dns.RR)
	}
	owner := canonical(rr.Header().Name)
	z.open(owner)
	records := slices.DeleteFunc(z.records[owner], func(old dns.RR) bool { return dns.IsDuplicate(old, rr) })
	if present {
		records = append(records, rr)
	}
	if z.records[owner] = records; len(records) == 0 {
		delete(z.records, owner)
	}
	return nil
}

func parseRecord(line string) (dns.RR, error) {
	if len(line) > maxRecordSize || strings.ContainsAny(line, "\r\n") {
		return nil, fmt.Errorf("a record is one line of at most %d bytes", maxRecordSize)
	}
	parser := dns.NewZoneParser(strings.NewReader(line), ".", "") // it refuses $INCLUDE
	parser.SetDefaultTTL(ttl)
	rr, ok := parser.Next()
	if !ok {
		return nil, errors.Join(fmt.Errorf("%q is not a record such as: a.test TXT value", line), parser.Err())
	}
	return rr, checkOwner(canonical(rr.Header().Name))
}

func canonical(name string) string { return strings.TrimSuffix(strings.ToLower(name), ".") }

func checkOwner(name string) error {
	if _, ok := dns.IsDomainName(name); !ok {
		return fmt.Errorf("%q is not a DNS name", name)
	}
	return nil
}

func checkTarget(address string) error {
	if target, err := netip.ParseAddrPort(address); address != "" && (err != nil || !target.Addr().IsLoopback()) {
		return fmt.Errorf("%q is not a loopback address and port, such as 127.0.0.1:8080", address)
	}
	return nil
}

// open makes the resolvers answer under a name's top-level domain. It needs mu.
func (z *zone) open(name string) {
	if z.tops == nil {
		z.tops = make(map[string]bool)
	}
	z.tops[topLevel(name)] = true
}

// serves reports whether the resolvers answer for a name. They never ask others.
func (z *zone) serves(name string) bool {
	z.mu.RLock()
	defer z.mu.RUnlock()
	return topLevel(name) == population.Suffix || z.tops[topLevel(name)]
}

// host returns the host with the longest name that name is equal to or under.
func (z *zone) host(name string) (Host, bool) {
	z.mu.RLock()
	defer z.mu.RUnlock()
	for ; name != ""; _, name, _ = strings.Cut(name, ".") {
		if h, ok := z.hosts[name]; ok {
			return h, true
		}
	}
	return Host{}, false
}

// resolve fills in a reply, following aliases. A name that points to a user's
// server has the address of the lab's, unless it has one of its own.
func (z *zone) resolve(reply *dns.Msg, lab netip.Addr) {
	owner, qtype := reply.Question[0].Name, reply.Question[0].Qtype
	for range maxAliases {
		name := canonical(owner)
		records, alias, exists := z.lookup(name, qtype)
		_, pointed := z.host(name)
		switch {
		case alias != nil:
			reply.Answer, owner = append(reply.Answer, alias), alias.Target
			continue
		case pointed && qtype == dns.TypeA && records == nil:
			records = []dns.RR{&dns.A{Hdr: header(owner, qtype), A: lab.AsSlice()}}
		case !pointed && !exists:
			reply.Rcode = dns.RcodeNameError
		}
		reply.Answer = append(reply.Answer, records...)
		return
	}
	reply.Answer, reply.Rcode = nil, dns.RcodeServerFailure
}

func (z *zone) lookup(name string, qtype uint16) (records []dns.RR, alias *dns.CNAME, exists bool) {
	z.mu.RLock()
	defer z.mu.RUnlock()
	for _, rr := range z.records[name] {
		if rr.Header().Rrtype == qtype {
			records = append(records, dns.Copy(rr))
		} else if cname, ok := dns.Copy(rr).(*dns.CNAME); ok {
			alias = cname
		}
	}
	return records, alias, z.records[name] != nil || name == topLevel(name)
}

// forward passes a web request to the user's server, with its Host unchanged.
func (h Host) forward(w http.ResponseWriter, r *http.Request) {
	proxy := httputil.ReverseProxy{
		Rewrite:   func(p *httputil.ProxyRequest) { p.Out.URL.Scheme, p.Out.URL.Host = "http", h.HTTP },
		Transport: &http.Transport{DisableKeepAlives: true},
		// The operator should see what it would have seen: a failed connection.
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { reset(w) },
	}
	proxy.ServeHTTP(w, r)
}

// splice joins a connection, of which greeting has been read, to the user's TLS
// server, until either hangs up.
func (h Host) splice(ctx context.Context, client net.Conn, greeting []byte) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", h.TLS)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, io.MultiReader(bytes.NewReader(greeting), client))
		server.Close()
	}()
	_, _ = io.Copy(client, server)
}
