package native

import (
	"bytes"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

func TestBadPacketsAreRefused(t *testing.T) {
	escape := Marshal(Answer{Verdict: finalNo})
	escape[len(escape)-1] = 0x1b
	for name, packet := range map[string][]byte{
		"an order":    Marshal(ask(0, func(r *request.Request) { r.Method = request.ACME })),
		"an escape":   escape,
		"cut short":   Marshal(ask(0))[:20],
		"no kind":     {9},
		"a long list": bytes.Repeat(Marshal(Drop{}), MaxPacket),
	} {
		if _, err := Parse(consortium, packet); err == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func FuzzPacket(f *testing.F) {
	others := finalNo
	others.Others = others.Others.With(99)
	f.Add(Marshal(ask(0), ask(1, revoking), Answer{ask(0).ID, notYet}, Answer{ask(0).ID, others}, Answer{}, Drop{ask(0).ID}))
	f.Fuzz(func(t *testing.T, packet []byte) {
		messages, err := Parse(consortium, packet)
		if err != nil {
			return
		}
		if !bytes.Equal(Marshal(messages...), packet) {
			t.Error("it has two encodings")
		}
		b := opened(t)
		for _, m := range messages {
			b.Receive(6, m)
			b.Receive(7, m)
		}
		b.wait(3 * time.Second)
		if b.want("on two operators' word"); b.Status(b.a.ID) == nil {
			t.Error("the request is gone")
		}
		sent[Answer](b)
	})
}
