package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/cli/survey"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/witness"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

func (e *exam) listeners(ctx context.Context) {
	me, l := e.inForce.Operator(e.Number), e.config.Listen
	health, err := e.healthAt(ctx, "http://"+l.Admin)
	listeners := [][2]string{{"listen.public", l.Public}, {"listen.peer", l.Peer}, {"listen.admin", l.Admin}, {"workers.listen", e.config.Workers.Listen}}
	listeners = append(listeners, consortiumListeners(l.Consortium)...)
	if err != nil {
		e.idlePorts("operator", listeners)
	} else {
		e.publicURL(ctx, me.URL)
		e.changedPorts(ctx, "operator", l.Admin, listeners)
		e.faults(health)
		e.workers(health)
	}
	e.admin(l.Admin)
	switch {
	case l.Public == "":
	case e.config.TLS.Certificate != "":
		e.certificate(e.config.TLS.Certificate, e.config.TLS.Key)
	default:
		e.noTLS(me.URL)
	}
}

func (e *exam) publicURL(ctx context.Context, url string) {
	if _, err := e.healthAt(ctx, url); err != nil {
		e.note(Fail, "listeners", fmt.Sprintf("the operator is running, but not at its URL in the policy: %v", err),
			"check listen.public and [tls], here or at the workers that serve, the name's DNS records, the firewall and any proxy")
	} else {
		e.ok("listeners", "the operator is running, and answers at %s", url)
	}
}

func (e *exam) admin(address string) {
	if admin, err := net.ResolveTCPAddr("tcp", address); address != "" && err == nil && !admin.IP.IsLoopback() {
		e.note(Warn, "listeners", "listen.admin is not on loopback, and it asks for no password", "let only your monitoring reach "+address)
	}
}

func (e *exam) noTLS(url string) {
	if strings.HasPrefix(url, "https:") {
		e.note(Warn, "tls", "the policy's URL is https, and [tls] is not set", "set it, unless a proxy speaks TLS for this operator")
	}
}

// faults passes on what the running operator says is wrong with it.
func (e *exam) faults(h *api.Health) {
	faults := h.Diagnose(e.inForce, time.Now())
	for _, f := range faults {
		switch {
		case f.Kind == api.Failing || f.Kind == api.Impaired:
			e.note(Fail, "health", f.Why, "its log has the error: journalctl -u lantern -g level=ERROR")
		case time.Now().Before(e.inForce.Start):
			e.note(Warn, "health", f.Why, "")
		default:
			e.note(Fail, "health", f.Why, `see "It is not healthy" in docs/operators/runbooks.md`)
		}
	}
	if halts := h.Halts(); len(halts) > 0 {
		e.note(Warn, "halt", halts.String(), "each ends its own halt with `lantern resume`; see docs/operators/halting.md")
	}
	if len(faults) == 0 && h.Halted == "" {
		e.ok("health", "it takes part in issuance, and has nothing broken")
	}
}

// healthAt returns this operator's health, if it is to be had at url.
func (e *exam) healthAt(ctx context.Context, url string) (*api.Health, error) {
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	h, err := client.NewOperator(url, hc).Health(ctx)
	if err == nil && (h.Operator != e.Number || h.Policy != e.Policy.Hash()) {
		return nil, fmt.Errorf("operator %d of policy %v answers there", h.Operator, h.Policy)
	}
	return h, err
}

func (e *exam) certificate(file, key string) {
	pair, err := tls.LoadX509KeyPair(file, key)
	if err != nil {
		e.note(Fail, "tls", err, "tls.certificate and tls.key must be matching PEM files that this user can read")
		return
	}
	const fix = "renew it; the files are reread within a minute"
	expiry := "the certificate's expiry is " + pair.Leaf.NotAfter.Format(time.RFC3339)
	switch left := time.Until(pair.Leaf.NotAfter); {
	case left < 0:
		e.note(Fail, "tls", expiry, fix)
	case left < survey.RenewWithin:
		e.note(Warn, "tls", expiry, fix)
	default:
		e.ok("tls", "%s", expiry)
	}
}

func (e *exam) dnssec(ctx context.Context, p *policy.Policy, c validate.Config) {
	switch err := validate.ProbeDNSSEC(ctx, p, c); {
	case err == nil:
		e.ok("resolver", "%s answers, and validates DNSSEC", c.Resolver)
	case errors.Is(err, validate.ErrNoDNSSEC) && len(p.TestSuffixes) > 0:
		e.note(Warn, "resolver", err, "") // a test zone is rarely signed
	default:
		e.note(Fail, "resolver", err, "")
	}
}

// firewall tries the other operators' hosts at the ports of challenges.
func (e *exam) firewall(ctx context.Context, p *policy.Policy, c validate.Config, operator int) {
	if c.Operator = operator; c.Resolver == "" {
		return
	}
	if err := validate.ProbeNetwork(ctx, p, c); err != nil {
		e.note(Warn, "firewall", err, `see "When the fault is the operator's" in docs/operators/checking-sites.md`)
	} else {
		e.ok("firewall", "connections to the ports of challenges get out")
	}
}

func (e *exam) resolver(ctx context.Context) {
	if e.config.Validation.Resolver == "" {
		e.ok("resolver", "it has none, and leaves sites to its workers")
	} else {
		e.dnssec(ctx, e.Policy, e.config.Validation)
	}
	if len(e.config.Validation.Identities(e.Policy)) == 0 {
		e.note(Warn, "caa", "this operator will refuse every domain that has a CAA issue record", "set validation.caa_identities to the consortium's")
	}
	if v := e.config.Validation; len(e.Policy.CAAIdentities) > 0 && len(v.CAAIdentities)+len(v.ACMEURLs) > 0 {
		e.note(Warn, "caa", "validation.caa_identities and acme_urls are ignored, since the policy has CAA identities", "remove them")
	}
	if err := e.config.CheckDoor(e.Policy); err != nil {
		e.note(Fail, "caa", err, "")
	}
	if _, err := witness.Load(e.config.Witnesses); err != nil {
		e.note(Fail, "witnesses", err, "correct that file: see docs/operators/witnesses.md")
	}
	e.lists()
}

func (e *exam) lists() {
	rules, err := validate.LoadRules(e.Policy, e.config.Validation)
	if err != nil {
		e.note(Fail, "lists", err.Error(), "correct that setting under [validation]")
		return
	}
	if rules.BlockedKeys() == 0 {
		e.note(Warn, "blocked keys", "this operator will not refuse Debian's weak keys", "set validation.blocked_keys: see docs/operators/checking-sites.md")
	} else {
		e.ok("blocked keys", "%d are listed", rules.BlockedKeys())
	}
	if err := rules.CheckSuffixList(); err != nil {
		e.note(Warn, "suffix list", err, "")
	} else {
		e.ok("suffix list", "from %s", rules.SuffixListDate().Format(time.DateOnly))
	}
}

// peers connects to each peer as the operator does, which also shows its clock.
func (e *exam) peers(ctx context.Context) {
	p := e.inForce
	network, err := peer.New(p, e.Number, e.keysUnder(p).Peer, e.config.PeerAddresses(), slog.New(slog.DiscardHandler))
	if err == nil { // In a handover, a peer may show its next key.
		err = network.Follow(e.Policy, p.First(), p.Members(), e.keysUnder(p).Peer)
	}
	if err != nil {
		e.note(Fail, "peers", err, "")
		return
	}
	readings, errs := make([]peer.Reading, len(p.Operators)), make([]error, len(p.Operators))
	var wg sync.WaitGroup
	for i, o := range p.Operators {
		if o.Number != e.Number {
			wg.Go(func() { readings[i], errs[i] = network.Probe(ctx, o.Number) })
		}
	}
	var links []api.Peer
	if health, err := e.healthAt(ctx, "http://"+e.config.Listen.Admin); err == nil {
		links = health.Peers
	}
	wg.Wait()
	e.judgePeers(readings, errs, links)
}

// judgePeers also takes the running operator's links, which need a connection each way.
func (e *exam) judgePeers(readings []peer.Reading, errs []error, links []api.Peer) {
	var offsets []time.Duration
	otherRelease := 0
	for i, o := range e.inForce.Operators {
		subject, r := fmt.Sprint("peer ", o.Number), readings[i]
		if errors.Is(errs[i], peer.ErrOtherProtocol) {
			otherRelease++
			e.note(Warn, subject, o.Name+": it answers, and runs a release that cannot talk to this one", "none is needed during an upgrade: see docs/operators/upgrading.md")
		} else if errs[i] != nil {
			e.note(Warn, subject, errs[i], peerFix(errs[i]))
		} else if slices.ContainsFunc(links, func(l api.Peer) bool { return l.Operator == o.Number && !l.Up }) {
			e.note(Warn, subject, o.Name+": it answers, but the running operator does not hear from it", "check that your firewall lets it reach listen.peer, and ask whether it is healthy")
		} else if o.Number != e.Number {
			e.ok(subject, "%s: round trip %v, clock %s", o.Name, r.RoundTrip.Round(100*time.Microsecond), survey.Skew(r.ClockOffset))
			offsets = append(offsets, -r.ClockOffset)
		}
	}
	e.quorum(len(offsets) + otherRelease)
	e.clock(offsets)
}

// clock judges our clock by its offsets from the peers'.
func (e *exam) clock(offsets []time.Duration) {
	if offset := survey.Median(offsets); offset == nil {
		e.note(Warn, "clock", "there is no peer to compare it with", "")
	} else if detail := fmt.Sprintf("%s, by the median of %d peers", survey.Skew(*offset), len(offsets)); offset.Abs() > survey.MaxClockOffset {
		e.note(Fail, "clock", detail, "set it, and keep it right with NTP; the operator need not be restarted")
	} else {
		e.ok("clock", "%s", detail)
	}
}

func peerFix(err error) string {
	if _, ok := errors.AsType[*peer.PolicyError](err); ok {
		return "compare `lantern inspect` of the policy file with the others; whoever differs replaces their file"
	}
	if errors.Is(err, peer.ErrWrongKey) {
		return "something else answers at that address: check it with its operator, and any [[peer]] table here"
	}
	return "ask whether it is running, and check both firewalls"
}

func (e *exam) quorum(peers int) {
	p := e.inForce
	detail := fmt.Sprintf("%d of %d peers answer, and it takes %d", peers, len(p.Operators)-1, p.Quorum-1)
	switch {
	case peers < p.Quorum-1 && time.Now().Before(p.Start):
		e.note(Warn, "quorum", detail, "the others should be running by "+p.Start.Format(time.RFC3339))
	case peers < p.Quorum-1:
		e.note(Fail, "quorum", detail, "the operator may be started, and will wait for them")
	case peers == p.Quorum-1:
		e.note(Warn, "quorum", detail+": there is none to spare", "")
	default:
		e.ok("quorum", "%s", detail)
	}
}
