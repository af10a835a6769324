package owner

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
)

func TestInstallReadsTraefiksStore(t *testing.T) {
	simulateDays(t, "which has other sites and other CAs", func(w *world) {
		top, store := w.request("a.test", "b.test"), filepath.Join(w.TempDir(), "acme.json")
		pair := func(certificate, key string) map[string][]byte {
			files := snapshot(top)
			return map[string][]byte{"certificate": []byte(files[certificate+"/cert.pem"]), "key": []byte(files[key+"/key.pem"])}
		}
		text := func(pairs ...map[string][]byte) string {
			return string(must(json.Marshal(map[string]any{
				"unused":  map[string]any{"Account": nil, "Certificates": nil},
				"other":   map[string]any{"Certificates": []any{map[string][]byte{"certificate": encodeCertificate([]byte("ordinary"))}}},
				"lantern": map[string]any{"Certificates": pairs},
			})))
		}
		job := Installation{Options: w.Options, Names: w.Names, Dir: w.Dir, Certificate: store}
		good := text(pair("b.test", "b.test"), pair("a.test", "a.test"))
		for contents, want := range map[string]string{
			good[:len(good)/2]:               "not a whole store",
			text(pair("b.test", "b.test")):   "no Lantern certificate for all of a.test",
			text(pair("a.test", "b.test")):   "is not for the key",
			snapshot(top)["a.test/cert.pem"]: "--key",
			"":                               "want a CERTIFICATE",
		} {
			put(contents, store)
			if _, err := Install(w.Context(), job); err == nil || !strings.Contains(err.Error(), want) {
				w.Errorf("got %v, want %q", err, want)
			}
		}
		put("\ufeff"+good+"\r\n", store)
		must(Install(w.Context(), job))
		first, old := certificateIn(top, "a.test", certificateFile), pair("a.test", "a.test")
		w.renew(Renewal{Force: true, NewKey: true}, top)
		put(text(old, pair("a.test", "a.test"), old), store)
		w.wantState(w.renew(Renewal{}, w.Dir)["out"], Renewed, "")
		w.wantServed(first)
		if keys := w.noteTheft(w.Dir, false); len(keys) != 2 {
			w.Errorf("a theft takes %d of the store's keys", len(keys))
		}
	})
}
