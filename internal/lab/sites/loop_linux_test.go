package sites

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/request"
)

// An unknown header, a request in pieces, and two requests at once each send a connection from the loop to a goroutine.
func TestTheLoopAnswersAsAGoroutineDoes(t *testing.T) {
	for _, behavior := range []string{"honest", "redirect", "parked", "not-found"} {
		n, pop := start(t, fmt.Sprintf(`behavior = %q, hops = 1, latency = { median = "5ms" }`, behavior))
		site := pop.Site(population.NewSerial(0, 0))
		for i := 1; site.Method != request.HTTP01; i++ {
			site = pop.Site(population.NewSerial(0, i))
		}
		get := fmt.Sprintf("GET %s%s HTTP/1.1\r\nHost: %s\r\n", challengePath, request.Token(pop.Request(&site).OrderID(pop.Policy()), site.Base()), site.Base())
		converse := func(pieces ...string) string {
			conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", n.vantages[0].ports.http))
			check(t, err)
			defer conn.Close()
			for _, piece := range pieces {
				_, err := io.WriteString(conn, piece)
				check(t, err)
				time.Sleep(2 * time.Millisecond)
			}
			check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			got, err := io.ReadAll(conn)
			check(t, err)
			return string(got)
		}
		first, last := get+"\r\n", get+"Connection: close\r\n\r\n"
		want := converse(get+"Other: 1\r\n\r\n", last)
		if strings.Count(want, "HTTP/1.1 ") != 2 {
			t.Fatalf("%s: two requests got %q", behavior, want)
		}
		for _, pieces := range [][]string{{first, last}, {first + last}, {first, last[:20], last[20:]}} {
			if got := converse(pieces...); got != want {
				t.Errorf("%s, for %q:\ngot  %q\nwant %q", behavior, pieces, got, want)
			}
		}
	}
}

func TestAUsualQueryIsUnpackedAsAnyOther(t *testing.T) {
	sent := new(dns.Msg).SetQuestion("A.test.", dns.TypeCAA).SetEdns0(1232, true)
	sent.AuthenticatedData = true
	packet, err := sent.Pack()
	check(t, err)
	if got, size := unpack(packet); size != 1232 || got.MsgHdr != sent.MsgHdr || got.Question[0] != sent.Question[0] || got.Extra != nil {
		t.Errorf("got %v, for replies of %d bytes", got, size)
	}
}

// An operator hangs up on a long page as soon as it has seen the start.
func TestAFailedWriteHasWrittenNothing(t *testing.T) {
	if _, err := bufio.NewWriterSize(&caller{socket: -1}, bufferSize).Write(make([]byte, maxBuffered)); err == nil {
		t.Error("the write succeeded")
	}
}
