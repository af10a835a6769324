package owner

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestARequestKeepsWhatTheOwnerHasWritten(t *testing.T) {
	const listed = "ordinary = ['site.crt', 'site.key']\n"
	for _, text := range []string{listed, listed + "web_root = '/'\n", listed + "names = [\n"} {
		simulateDays(t, "in settings that do not parse", func(w *world) {
			chain, key := w.ordinaryPair()
			put(chain, w.Dir, "site.crt")
			put(key, w.Dir, "site.key")
			put(text, w.Dir, settingsFile)
			_, err := Run(w.Context(), w.Job)
			if isTOML := !strings.Contains(text, "names"); (err == nil) != isTOML || !w.someFileHas(text) || isTOML && w.stockVisit() != chain {
				w.Errorf("%q is gone, or no longer counts: %v", text, err)
			}
		})
	}
}

func TestTheLaterOfARequestAndAnEditCounts(t *testing.T) {
	const edit = "names = ['a.test', 'c.test']\nreload = 'true'"
	for name, c := range map[string]struct {
		story func(*world)
		want  string
	}{
		"an edit after it was stopped": {func(w *world) { w.cutShort(w.Job); w.putSettings(edit) }, "c.test"},
		"an edit while it waits": {func(w *world) {
			time.AfterFunc(time.Minute, func() { w.putSettings(edit) })
			must(Run(w.Context(), w.Job))
		}, "c.test"},
		"a request after the edit": {func(w *world) { w.cutShort(w.Job); w.putSettings(edit); w.cutShort(w.Job) }, "b.test"},
		"an edit that is only for servers": {func(w *world) {
			w.cutShort(w.Job)
			put(snapshot(w.Dir)[settingsFile]+"ordinary = ['key.pem'] # ours\n", w.Dir, settingsFile)
		}, "b.test"},
	} {
		simulateDays(t, name, func(w *world) {
			w.site()
			w.Names = []string{"a.test", "b.test"}
			c.story(w)
			if result := w.timer(); result.State != Renewed || !slices.Contains(result.Names, c.want) || !strings.Contains(snapshot(w.Dir)[settingsFile], c.want) {
				w.Errorf("got %+v, with %s", result, snapshot(w.Dir)[settingsFile])
			}
		})
	}
}
