package main

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Each port is one of these, plus the number of an operator, worker or mirror.
const (
	portWorkers = 16000
	portPeer    = 17000
	portPublic  = 18000
	portAdmin   = 19000
	portLink    = 20000 // plus 10 × the dialler + the dialled
	portSites   = 21000
	portDNS     = 22000

	forWorker = 100
	forMirror = 200
)

func local(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// relay carries connections from one port to another, each way with its own delay.
func relay(from, to int, there, back *atomic.Int64) {
	for l := get(net.Listen("tcp", local(from))); ; {
		a := get(l.Accept())
		b, err := net.Dial("tcp", local(to))
		if err != nil {
			a.Close()
			continue
		}
		go carry(a, b, there)
		go carry(b, a, back)
	}
}

// carry loses nothing: when a cut link heals, all its stale bytes arrive.
func carry(from, to net.Conn, delay *atomic.Int64) {
	type chunk struct {
		sent  time.Time
		bytes []byte
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		for buf := make([]byte, 64<<10); ; {
			n, err := from.Read(buf)
			if chunks <- (chunk{time.Now(), slices.Clone(buf[:n])}); err != nil {
				return
			}
		}
	}()
	defer to.Close()
	for c := range chunks {
		for time.Since(c.sent) < time.Duration(delay.Load()) {
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := to.Write(c.bytes); err != nil {
			from.Close()
		}
	}
}

// serveDNS vouches that every name is at 127.0.0.1, and has no other record.
func serveDNS(op int) {
	const typeA, typeSOA = 1, 6
	soa := append([]byte("\x04test\x00\x00\x06\x00\x01\x00\x00\x00\x3c\x00\x16\x00\x00"), make([]byte, 20)...)
	conn := get(net.ListenPacket("udp", local(portDNS+op)))
	for buf := make([]byte, 1500); ; {
		_, from, err := conn.ReadFrom(buf)
		must(err)
		end := 12 + slices.Index(buf[12:], 0) + 5
		out := slices.Clone(buf[:end])
		copy(out[2:], []byte{0x81, 0xa0, 0, 1, 0, 0, 0, 0, 0, 0})
		switch name, kind := strings.ToLower(string(out[12:end-5])), binary.BigEndian.Uint16(out[end-4:]); {
		case !strings.HasSuffix(name, "\x04test"):
			out[3], out[9] = 0xa3, 1
			out = append(out, soa[5:]...)
		case kind == typeA:
			out[7] = 1
			out = append(out, 0xc0, 12, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1)
		case kind == typeSOA && name == "\x04test":
			out[7] = 1
			out = append(out, soa...)
		default:
			out[9] = 1
			out = append(out, soa...)
		}
		_, _ = conn.WriteTo(out, from) // The asker may be dead.
	}
}

// serveSites plays every site to one operator. Those under hidden.test hide from operators 1 to 3.
func (w *world) serveSites(op int) {
	must(http.ListenAndServe(local(portSites+op), http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		name, _, _ := strings.Cut(r.Host, ":")
		response, ok := w.responses.Load(name + "/" + path.Base(r.URL.Path))
		if !ok || op <= 3 && strings.HasSuffix(name, ".hidden.test") {
			http.NotFound(out, r)
			return
		}
		w.note(event{Kind: "visit", Op: op, Name: name})
		fmt.Fprint(out, response)
	})))
}
