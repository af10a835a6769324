package validate

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/request"
)

func TestADeniedTopLevelDomainIsAFailedLookup(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func() {
		w.tamper = func(reply *dns.Msg, _ bool) bool {
			if q := reply.Question[0]; q.Name == "test." && q.Qtype == dns.TypeCAA {
				reply.Rcode = dns.RcodeNameError
			}
			return true
		}
	})
	v, _ := w.start()
	if got := w.next(w.submit(v, w.honestSites("a.test"), urgent)); got.Problem != request.DNS {
		t.Errorf("got %+v", got)
	}
}

func TestANameCannotMakeItsAnswersLarge(t *testing.T) {
	t.Parallel()
	for count, want := range map[int]request.Problem{150: 0, 600: request.DNS} {
		run(t, fmt.Sprint(count), func(w *world) {
			r := w.request(request.DNS01, "a.test")
			for i := range count {
				w.zone(fmt.Sprintf("_acme-challenge.a.test. TXT %043d", i))
			}
			w.zone("_acme-challenge.a.test. TXT " + request.TXTValue(w.response(r, "a.test")))
			v, _ := w.start()
			if got := w.next(w.submit(v, r, urgent)); got.Problem != want {
				w.Errorf("got %+v", got)
			}
		})
	}
}
