package sites

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	udpBuffer    = 4 << 20
	maxQuerySize = 1232
	tick         = time.Millisecond // to which delays are rounded up
)

// serveUDP answers the queries on one socket until it is closed. It stands in
// for dns.Server, which spends a goroutine on each: here delayed replies wait in a table.
//
// On a socket that is bound to many addresses, it tells answer which was asked.
func serveUDP(socket *net.UDPConn, answer answerer) {
	_ = socket.SetReadBuffer(udpBuffer) // with less, more queries are resent
	query, control := make([]byte, maxQuerySize), []byte(nil)
	if socket.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() && ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true) == nil {
		control = ipv4.NewControlMessage(ipv4.FlagDst)
	}
	out := outbox{socket: socket, epoch: time.Now()}
	for {
		var n, controlSize int
		var r reply
		var server netip.Addr
		var err error
		if control == nil {
			n, r.to, err = socket.ReadFromUDPAddrPort(query)
		} else if n, controlSize, _, r.to, err = socket.ReadMsgUDPAddrPort(query, control); err == nil {
			if asked := new(ipv4.ControlMessage); asked.Parse(control[:controlSize]) == nil {
				server, _ = netip.AddrFromSlice(asked.Dst.To4())
				r.from = (&ipv4.ControlMessage{Src: asked.Dst}).Marshal()
			}
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var delay time.Duration
		if err == nil {
			r.packet, delay = answer.packet(server, query[:n])
		}
		if r.packet != nil {
			out.add(r, delay)
		}
		out.sendDue()
	}
}

type reply struct {
	packet []byte
	to     netip.AddrPort
	from   []byte // a control message, or nil
}

// An outbox holds replies until they are due, and then ends its socket's read.
type outbox struct {
	socket   *net.UDPConn
	epoch    time.Time
	held     []bundle // the soonest first
	deadline int64    // the tick at which a read ends, or zero
}

// A bundle has the replies that are due so many ticks after the epoch.
type bundle struct {
	at      int64
	replies []reply
}

func (o *outbox) add(r reply, delay time.Duration) {
	if delay <= 0 {
		o.send(r)
		return
	}
	at := int64((time.Since(o.epoch)+delay)/tick) + 1
	i, known := slices.BinarySearchFunc(o.held, at, func(b bundle, at int64) int { return cmp.Compare(b.at, at) })
	if !known {
		o.held = slices.Insert(o.held, i, bundle{at, make([]reply, 0, 4)})
	}
	o.held[i].replies = append(o.held[i].replies, r)
}

// send loses a reply that cannot be sent.
func (o *outbox) send(r reply) {
	if r.from == nil {
		_, _ = o.socket.WriteToUDPAddrPort(r.packet, r.to)
	} else {
		_, _, _ = o.socket.WriteMsgUDPAddrPort(r.packet, r.from, r.to)
	}
}

func (o *outbox) sendDue() {
	for now := int64(time.Since(o.epoch) / tick); len(o.held) > 0 && o.held[0].at <= now; o.held = slices.Delete(o.held, 0, 1) {
		for _, r := range o.held[0].replies {
			o.send(r)
		}
	}
	at, next := int64(0), time.Time{}
	if len(o.held) > 0 {
		at, next = o.held[0].at, o.epoch.Add(time.Duration(o.held[0].at)*tick)
	}
	if at != o.deadline {
		o.deadline, _ = at, o.socket.SetReadDeadline(next) // fails only once it is closed
	}
}
