package validate

import "testing"

func TestOddSitesAreRefused(t *testing.T) {
	t.Parallel()
	for name, site := range oddSites {
		run(t, name, func(w *world) {
			r := site.setUp(w)
			v, _ := w.start()
			if w.next(w.submit(v, r, urgent)).Yes() {
				w.Error("the site passes: update the limits in docs/design/threat-model.md")
			}
		})
	}
}
