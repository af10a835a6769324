package desk

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// The ID of such a revocation can be worked out from the log, and its verdict is read from its proof.
func TestALiarThatAsksFirstCannotSpoilAnACMERevocation(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.silent, true)
		key, names := ordertest.NewKey("site"), []string{"a.test"}
		subject, err := mtc.AppendSubject(nil, key.SPKI, names)
		logtest.Must(o.t, err)
		entry := o.policy.SliceTemplate(0).AppendEntry(nil, subject, uint64(o.policy.Members()))
		der, err := mtc.NewCertificate(entry, key.SPKI, 256, mtc.Subtree{Start: 256, End: 257, Hash: mtc.LeafHash(entry)}, nil)
		logtest.Must(o.t, err)
		r := request.Request{
			Method: request.ACME, Account: key.SPKI, Key: key.SPKI, Names: names, Revocation: (&api.Origin{Indexes: []uint64{256}}).Revocation(),
			Proof: key.Sign(order.PathRevoke, fmt.Sprintf(`{"certificate":%q}`, base64.RawURLEncoding.EncodeToString(der))),
		}
		forged := r
		forged.Proof = []byte("{}")
		o.Receive(7, native.Marshal(native.Ask{Request: &forged}))
		o.Receive(2, native.Marshal(native.Ask{Request: &r}))
		if o.wantChecked("after both", "a.test"); !bytes.Equal(locked(o, &o.jobs)[0].Request.Proof, r.Proof) {
			o.t.Error("the honest door gets the verdict on the liar's proof")
		}
	})
}

func TestTheValidatorHearsOfADropAtOnce(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.silent, true)
		key := ordertest.NewKey("site")
		r := &request.Request{Method: request.HTTP01, Account: key.SPKI, Key: key.SPKI, Names: []string{"a.test"}}
		o.Receive(7, native.Marshal(native.Ask{Request: r}))
		o.wantChecked("after the question", "a.test")
		wanted := locked(o, &o.jobs)[0].Wanted
		if wanted.Err() != nil {
			o.t.Fatal("the job is unwanted from the start")
		}
		o.Receive(7, native.Marshal(native.Drop{ID: r.ID(o.policy)}))
		if o.wantChecked("after the drop", "a.test"); wanted.Err() == nil {
			o.t.Error("the job is still wanted")
		}
	})
}
