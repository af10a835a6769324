package validate

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/request"
)

func TestOnlyABlockOnDNSOverTCPAloneExcusesALookup(t *testing.T) {
	t.Parallel()
	for name, out := range map[string]struct{ udp, tcp bool }{"both get out": {true, true}, "UDP alone": {true, false}, "neither": {}} {
		run(t, name, func(w *world) {
			w.config.AllowRanges = append(w.config.AllowRanges, netip.MustParsePrefix("127.0.0.1/32"))
			w.zone(". NS ns.test.", "ns.test. A 127.0.0.1")
			if w.route("127.0.0.1", accept); !out.tcp {
				w.route("127.0.0.1", failWith(syscall.ECONNREFUSED))
			}
			server := w.config.Resolver
			if !out.udp {
				silent, err := net.ListenPacket("udp", "127.0.0.1:0")
				w.must(err)
				defer silent.Close()
				server = silent.LocalAddr().String()
			}
			v, _ := w.start()
			v.prober.canary.servers.port = netip.MustParseAddrPort(server).Port()
			excused := v.prober.canary.excuses(w.Context(), &challenge.Failure{Problem: request.DNS, Cause: challenge.Passing}, time.Now())
			if room, want := v.prober.Room(), out.udp && !out.tcp; excused != want || room.Failing != want || room.Unsure != want {
				w.Errorf("excused is %v, with %+v", excused, room)
			}
		})
	}
}
