package observe

import (
	"encoding/json"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// FuzzLine holds appendLine to encoding/json, with each field and without it.
func FuzzLine(f *testing.F) {
	for _, text := range []string{"a.test", "", `0 issue "ca.example"`, "<\n\xff\u2028\\"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		six := netip.MustParseAddr("2001:db8::1")
		hop := challenge.Hop{URL: "/" + text, Address: netip.AddrPortFrom(six, 80), Status: 200, Error: text + "."}
		o := Observation{
			Request: request.ID{1}, Order: mtc.Hash{2}, Time: time.UnixMilli(1800000000120).UTC(), Name: text + "n", Method: text + "m",
			Account: text + "a", Key: mtc.Hash{3}, CAAOnly: true, ControlOnly: true, Records: []string{text, ""}, DNSSEC: true,
			Addresses: []netip.Addr{six, netip.IPv4Unspecified()}, Hops: []challenge.Hop{hop, {}}, Omitted: 3, Problem: text + "p", Detail: text + "d",
		}
		for _, fields := range []reflect.Value{reflect.ValueOf(&hop).Elem(), reflect.ValueOf(&o).Elem()} {
			for field, value := range fields.Fields() {
				if value.IsZero() {
					t.Fatalf("this test does not set %s", field.Name)
				}
				value.SetZero()
				if len(o.Hops) > 0 {
					o.Hops = append(o.Hops, hop)
				}
				want, err := json.Marshal(o)
				if got := o.appendLine(nil); err != nil || string(got) != string(want)+"\n" {
					t.Fatalf("got  %swant %s, %v", got, want, err)
				}
			}
		}
	})
}
