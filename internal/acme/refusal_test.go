package acme

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/validate"
)

func TestARefusedAccountCannotFinalizeWithANewKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.ok(w.changeKey(a, key))
		a.Key = key
		o := w.ready(a, "a.test")
		w.operator(1).server.Rules.(*validate.Rules).Refuse(must(validate.NewRefusals([]validate.Refusal{{Accounts: []string{a.URL}, Reason: "abuse"}})))
		w.refused(a.Finalize(w.ctx, o, newKey()), 400, typeRejectedIdentifier, "abuse")
	})
}
