package sites

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	udpBuffer    = 4 << 20
	udpBatch     = 64 // packets for one system call
	maxQuerySize = 1232
	tick         = time.Millisecond // to which delays are rounded up
)

// serveUDP answers the queries on one socket until it is closed. It stands in
// for dns.Server, which spends a goroutine and two system calls on each: here
// delayed replies wait in a table, and packets move in batches.
//
// On a socket that is bound to many addresses, it tells answer which was asked.
func serveUDP(socket *net.UDPConn, answer answerer) {
	_ = socket.SetReadBuffer(udpBuffer) // with less, more queries are resent
	conn, queries := ipv4.NewPacketConn(socket), make([]ipv4.Message, udpBatch)
	shared := socket.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() && conn.SetControlMessage(ipv4.FlagDst, true) == nil
	for i := range queries {
		queries[i].Buffers = [][]byte{make([]byte, maxQuerySize)}
		if shared {
			queries[i].OOB = ipv4.NewControlMessage(ipv4.FlagDst)
		}
	}
	out := outbox{epoch: time.Now(), due: make(map[int64][]ipv4.Message)}
	for {
		n, err := conn.ReadBatch(queries, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, query := range queries[:max(n, 0)] {
			var asked ipv4.ControlMessage
			var from []byte
			if shared && asked.Parse(query.OOB[:query.NN]) == nil {
				from = (&ipv4.ControlMessage{Src: asked.Dst}).Marshal()
			}
			server, _ := netip.AddrFromSlice(asked.Dst.To4())
			if reply, delay := answer.packet(server, query.Buffers[0][:query.N]); reply != nil {
				out.add(ipv4.Message{Buffers: [][]byte{reply}, OOB: from, Addr: query.Addr}, delay)
			}
		}
		for replies := out.takeDue(); len(replies) > 0; {
			sent, _ := conn.WriteBatch(replies, 0)
			replies = replies[max(sent, 1):] // one that cannot be sent is lost
		}
		_ = socket.SetReadDeadline(out.next()) // fails only once it is closed
	}
}

// An outbox holds replies until they are due.
type outbox struct {
	epoch time.Time
	ready []ipv4.Message
	due   map[int64][]ipv4.Message // by ticks since the epoch
	ticks []int64                  // the keys of due, in order
}

func (o *outbox) add(reply ipv4.Message, delay time.Duration) {
	if delay <= 0 {
		o.ready = append(o.ready, reply)
		return
	}
	at := int64((time.Since(o.epoch)+delay)/tick) + 1
	if i, known := slices.BinarySearch(o.ticks, at); !known {
		o.ticks = slices.Insert(o.ticks, i, at)
	}
	o.due[at] = append(o.due[at], reply)
}

// takeDue removes the replies that are due. They are valid until the next add.
func (o *outbox) takeDue() []ipv4.Message {
	replies := o.ready
	for now := int64(time.Since(o.epoch) / tick); len(o.ticks) > 0 && o.ticks[0] <= now; o.ticks = o.ticks[1:] {
		replies = append(replies, o.due[o.ticks[0]]...)
		delete(o.due, o.ticks[0])
	}
	o.ready = replies[:0]
	return replies
}

// next returns when the next reply is due, or the zero time if there is none.
func (o *outbox) next() time.Time {
	if len(o.ticks) == 0 {
		return time.Time{}
	}
	return o.epoch.Add(time.Duration(o.ticks[0]) * tick)
}
