package resolver

import (
	"slices"
	"testing"

	"github.com/miekg/dns"
)

// TestQueriesShareAnID fills the IDs so densely that many have a list.
func TestQueriesShareAnID(t *testing.T) {
	s := &socket{gauge: new(gauge), waiting: make(map[uint16]*query)}
	queries, wake := make([]*query, 50_000), make(chan struct{}, 1)
	for i := range queries {
		queries[i] = &query{name: "a.test.", qtype: dns.TypeA + uint16(i%5), wake: wake}
		if err := queries[i].pack(); err != nil {
			t.Fatal(err)
		}
		s.register(queries[i])
	}
	for i, q := range queries {
		forgotten, reply := i%3 == 0, slices.Clone(q.packet)
		if forgotten {
			s.forget(q)
		}
		reply[2] |= responseBit
		if q.replied.Load() {
			t.Fatalf("query %d took another's reply", i)
		}
		s.deliver([][]byte{reply, reply})
		if q.replied.Load() == forgotten || !forgotten && !slices.Equal(q.reply, reply) {
			t.Fatalf("query %d has the reply %x", i, q.reply)
		}
	}
	if len(s.waiting) != 0 {
		t.Errorf("%d IDs are still taken", len(s.waiting))
	}
}
