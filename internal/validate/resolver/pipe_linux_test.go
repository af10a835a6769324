package resolver

import (
	"bytes"
	"net"
	"testing"
	"time"
)

func TestPacketsArriveAsTheyWereSent(t *testing.T) {
	server, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var packets [][]byte
	for i, size := range []int{40, 40, 40, 30, 30, 50, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 21} {
		packets = append(packets, bytes.Repeat([]byte{byte(i)}, size))
	}
	for _, trains := range []bool{true, false} {
		conn, err := net.DialUDP("udp", nil, server.LocalAddr().(*net.UDPAddr))
		if err != nil {
			t.Fatal(err)
		}
		p, err := newPipe(conn)
		if err != nil {
			t.Fatal(err)
		}
		p.trains = p.trains && trains
		p.send(packets)
		p.close()
		_ = server.SetReadDeadline(time.Now().Add(time.Minute))
		for _, want := range packets {
			got := make([]byte, 1024)
			if n, err := server.Read(got); !bytes.Equal(got[:n], want) {
				t.Fatalf("trains %v: got %v and %v, want %v", trains, got[:n], err, want)
			}
		}
	}
}
