package native

import (
	"testing"

	"github.com/lantern-trust/lantern/request"
)

func BenchmarkAskAndDrop(b *testing.B) {
	m, a := New(1, World{Policy: consortium}), ask(0, func(r *request.Request) { r.Proof = make([]byte, 74) })
	for b.Loop() {
		m.Receive(2, a)
		m.Receive(2, Drop{a.ID})
		m.Ready()
	}
}
