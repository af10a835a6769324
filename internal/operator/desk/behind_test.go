package desk

import (
	"testing"
	"time"
)

func TestADoorThatHasJustFallenBehindCallsNoIssuedRequestPending(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.silent, true)
		o.allow(2)
		o.want(o.call(o.t.Context(), time.Second, o.entries("a")), "[pending]", time.Second)
		set(o, &o.unconfirmed, true)
		o.want(o.call(o.t.Context(), time.Second, o.entries("a", "b")), "[refused refused]", time.Second)
		set(o, &o.unconfirmed, false)
		set(o, &o.behind, true)
		o.want(o.call(o.t.Context(), time.Second, o.entries("a")), "[certificate]", time.Second)
	})
}

func TestOneBarrierServesAllCallsThatBeganBeforeIt(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.silent, true)
		o.allow(2)
		held := o.call(o.t.Context(), 2*time.Second, o.entries("a"))
		o.want(o.call(o.t.Context(), time.Second, o.entries("b")), "[pending]", time.Second)
		set(o, &o.unconfirmed, true)
		o.want(held, "[pending]", time.Second)
	})
}
