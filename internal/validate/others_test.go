package validate

import (
	"net/http"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/request"
)

func TestANoBlamesEveryNameThatFails(t *testing.T) {
	run(t, "three of five", func(w *world) {
		r := w.honestSites("a.test", "b.test", "c.test", "d.test", "e.test")
		for _, name := range []string{"b.test", "c.test", "e.test"} {
			w.serve(name, reply(http.StatusOK, "gone elsewhere"))
		}
		v, _ := w.start()
		verdicts := w.submit(v, r, urgent)
		var no request.Verdict
		for !no.Final {
			no = w.next(verdicts)
		}
		blamed := slices.Collect(no.Others.All())
		if blamed = slices.Sorted(slices.Values(append(blamed, int(no.Name)))); !slices.Equal(blamed, []int{1, 2, 4}) {
			w.Errorf("%+v blames %v", no, blamed)
		}
	})
}

func TestANoBlamesNoNameThatWouldBeTriedAgain(t *testing.T) {
	run(t, "one asks for a pause", func(w *world) {
		r := w.honestSites("a.test", "b.test", "c.test")
		w.serve("b.test", reply(http.StatusOK, "gone elsewhere"))
		w.serve("c.test", func(out http.ResponseWriter, _ *http.Request) {
			out.Header().Set("Retry-After", "3600")
			out.WriteHeader(http.StatusTooManyRequests)
		})
		v, _ := w.start()
		verdicts := w.submit(v, r, urgent)
		var no request.Verdict
		for !no.Final {
			no = w.next(verdicts)
		}
		if others := slices.Collect(no.Others.All()); no.Name != 1 || len(others) > 0 {
			w.Errorf("%+v also blames %v", no, others)
		}
	})
}
