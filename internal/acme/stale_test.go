package acme

import (
	"crypto"
	"slices"
	"strings"
	"testing"
)

// urlAt returns a URL of operator 1's at another front door.
func urlAt(door int, url string) string { return strings.Replace(url, doorURL(1), doorURL(door), 1) }

func TestOperatorThatMissedKeyChangesSaysYesToTheNewKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.without(7, func() {
			for _, key := range []crypto.Signer{newKey(), newKey()} {
				w.ok(w.changeKey(a, key))
				a.Key = key
			}
		})
		if w.ok(a.Finalize(w.ctx, o, newKey())); w.validators(o.Request) != w.policy.Members() {
			t.Errorf("validated by %v", w.validators(o.Request))
		}
	})
}

func TestOperatorThatMissedOnlyTheFirstKeyChangeSaysYesToTheLastKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, second, last := w.owner(), newKey(), newKey()
		w.without(7, func() { w.ok(w.changeKey(a, second)) })
		a.Key = second
		w.ok(w.changeKey(a, last))
		if v := <-w.native(7, last); !v.Yes() {
			t.Errorf("it says %+v", v)
		}
	})
}

func TestContactsOfAnAccountThatChangedItsKeyAreNotLost(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.without(7, func() { must(a.Post(w.ctx, a.URL, map[string]any{"contact": []string{"mailto:second@a.test"}}, nil)) })
		last := []string{"mailto:last@a.test"}
		must(w.at(7, a).Post(w.ctx, urlAt(7, a.URL), map[string]any{"contact": last}, nil))
		var got accountObject
		if must(a.Post(w.ctx, a.URL, nil, &got)); !slices.Equal(got.Contact, last) {
			t.Errorf("the contacts are %v", got.Contact)
		}
	})
}
