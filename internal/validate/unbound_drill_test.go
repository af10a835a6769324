//go:build drill

package validate_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

const everyName = `$ORIGIN test.
$TTL 300
@  SOA ns admin 1 60 60 600 300
@  NS  ns
ns A   127.0.0.1
*  A   127.0.0.1
`

// TestUnboundAnswersEveryQuery has thousands of queries wait for a name server that has stalled,
// for longer than unbound allows by default. None is sent twice, so a drop shows.
func TestUnboundAnswersEveryQuery(t *testing.T) {
	const queries = 3000
	var delay atomic.Int64
	address, _ := startResolver(t, false, &delay)
	delay.Store(int64(time.Minute))
	time.AfterFunc(2500*time.Millisecond, func() { delay.Store(0) })
	conn := must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address)))
	defer conn.Close()
	must(0, conn.SetReadBuffer(4<<20))
	must(0, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	go func() {
		for i := range queries {
			_, _ = conn.Write(must(new(dns.Msg).SetQuestion(fmt.Sprintf("site%d.test.", i), dns.TypeA).Pack()))
			if i%20 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	for i := range queries {
		if _, err := conn.Read(make([]byte, 1500)); err != nil {
			t.Fatalf("%d of %d queries were answered: %v", i, queries, err)
		}
	}
}

// TestUnboundSoonForgetsAnOutage lowers the time-out at which unbound bars a name server, from two minutes.
func TestUnboundSoonForgetsAnOutage(t *testing.T) {
	t.Parallel()
	shipped := regexp.MustCompile(`(?m)^ +infra-host-ttl: .*`).Find(must(os.ReadFile("../../deploy/unbound.conf")))
	var delay atomic.Int64
	address, _ := startResolver(t, false, &delay, "infra-cache-max-rtt: 2000", cmp.Or(string(shipped), "infra-host-ttl: 900"))
	client := must(resolver.Dial(address, netip.Addr{}))
	defer client.Close()
	asked := 0
	await := func(what string, is func(error) bool) {
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
			asked++
			if _, err := client.Probe(t.Context(), fmt.Sprintf("site%d.test", asked), dns.TypeA, 200*time.Millisecond); is(err) {
				return
			}
		}
		t.Fatal("a minute went by before " + what)
	}
	delay.Store(int64(time.Hour))
	barred := 0 // It then fails each query at once.
	await("the server was barred", func(err error) bool {
		if barred++; err == nil || errors.Is(err, resolver.ErrTimeout) {
			barred = 0
		}
		return barred == 20
	})
	delay.Store(0)
	await("the server was asked again", func(err error) bool { return err == nil })
}

// TestSilentNameServersDoNotSlowThePace has the root's servers silent too. The resolver itself drops nothing.
func TestSilentNameServersDoNotSlowThePace(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	address, _ := startResolver(t, false, &delay)
	client := must(resolver.Dial(address, netip.Addr{}))
	defer client.Close()
	delay.Store(int64(time.Hour))
	before := client.Pace()
	var lookups sync.WaitGroup
	for i := range 1000 {
		time.Sleep(2 * time.Millisecond)
		lookups.Go(func() {
			s := client.Begin(t.Context(), time.Second)
			defer s.Close()
			if _, err := s.Get(fmt.Sprintf("site%d.test", i), dns.TypeA); err == nil {
				t.Error("a silent server has answered")
			}
		})
	}
	lookups.Wait()
	if pace := client.Pace(); pace != before {
		t.Errorf("the pace has fallen to %d", pace)
	}
}

// BenchmarkUnbound offers the shipped configuration new names at a steady rate, with
// name servers 50 ms away. Run it with, say, -benchtime 100000x.
func BenchmarkUnbound(b *testing.B) {
	for _, signed := range []bool{false, true} {
		for _, rate := range []int{2000, 5000, 10_000, 20_000, 30_000} {
			b.Run(fmt.Sprintf("signed=%v/rate=%d", signed, rate), func(b *testing.B) {
				var delay, timely atomic.Int64
				delay.Store(int64(50 * time.Millisecond))
				address, unbound := startResolver(b, signed, &delay)
				client := must(resolver.Dial(address, netip.Addr{}))
				defer client.Close()
				var lookups sync.WaitGroup
				began := time.Now()
				for i := range b.N {
					time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
					lookups.Go(func() {
						if lookUp(b, client, fmt.Sprintf("site%d.test", i)) {
							timely.Add(1)
						}
					})
				}
				lookups.Wait()
				b.ReportMetric(100*float64(timely.Load())/float64(b.N), "%-within-2s")
				b.ReportMetric(float64(unbound.Usage().CPU.Microseconds())/float64(b.N), "unbound-µs/name")
			})
		}
	}
}

// lookUp asks what a check of www under the domain does.
func lookUp(b *testing.B, client *resolver.Client, domain string) bool {
	s := client.Begin(b.Context(), 2*time.Second)
	defer s.Close()
	s.AskAddresses("www." + domain)
	s.Ask("www."+domain, dns.TypeCAA)
	_, parentErr := s.Get(domain, dns.TypeCAA)
	_, ownErr := s.Get("www."+domain, dns.TypeCAA)
	_, err := s.Addresses("www."+domain, netip.Addr.IsValid, false)
	return err == nil && ownErr == nil && parentErr == nil
}

// startResolver runs unbound in front of nsd, whose replies take the given delay.
func startResolver(t testing.TB, signed bool, delay *atomic.Int64, settings ...string) (netip.AddrPort, *process.Process) {
	ports, zone, text := reservePorts(t, 3), newZone(t), everyName
	at := func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), uint16(ports[i]))
	}
	if signed {
		text = zone.sign(text)
	}
	zone.startNSD(ports[0], text)
	relay(t, at(1), at(0), delay)
	unbound := zone.startUnbound(ports[2], ports[1], signed, settings...)
	client := must(resolver.Dial(at(2), netip.Addr{}))
	defer client.Close()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if _, err := client.Probe(t.Context(), "ready.test", dns.TypeA, time.Second); err == nil {
			return at(2), unbound
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

// relay passes queries to a server, and holds back its replies. Each of its lanes
// gives queries IDs of its own, by which it finds their askers again.
func relay(t testing.TB, listen, server netip.AddrPort, delay *atomic.Int64) {
	const lanes = 6
	type asker struct {
		from netip.AddrPort
		id   [2]byte
	}
	front := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(listen)))
	must(0, front.SetReadBuffer(4<<20))
	t.Cleanup(func() { front.Close() })
	for range lanes {
		back := must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(server)))
		must(0, back.SetReadBuffer(4<<20))
		t.Cleanup(func() { back.Close() })
		askers := new([1 << 16]atomic.Pointer[asker])
		go func() {
			packet := make([]byte, 1500)
			for id := uint16(0); ; id++ {
				n, from, err := front.ReadFromUDPAddrPort(packet)
				if err != nil {
					return
				}
				askers[id].Store(&asker{from, [2]byte(packet)})
				binary.BigEndian.PutUint16(packet, id)
				_, _ = back.Write(packet[:n])
			}
		}()
		go func() {
			for packet := make([]byte, 1500); t.Context().Err() == nil; {
				if n, err := back.Read(packet); err == nil {
					to := askers[binary.BigEndian.Uint16(packet)].Load()
					reply := slices.Concat(to.id[:], packet[2:n])
					time.AfterFunc(time.Duration(delay.Load()), func() { _, _ = front.WriteToUDPAddrPort(reply, to.from) })
				}
			}
		}()
	}
}
