package api_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var everyone = issuertest.Set(1, 2, 3, 4, 5, 6, 7)

func issued(t testing.TB, validators policy.Set) (*policy.Policy, *request.Request, *api.Status) {
	issuer := issuertest.NewSliced(t, policy.Policy{Instant: true})
	reqs := issuer.Requests("a.test")
	if err := issuer.Submit(t.Context(), reqs); err != nil {
		t.Fatal(err)
	}
	issuer.Judge(validators, "", reqs...)
	statuses, _ := issuer.Status(t.Context(), reqs[0].ID(issuer.Policy))
	return issuer.Policy, reqs[0], statuses[0]
}

// carry takes a result over the wire, by both encoders.
func carry(t *testing.T, result api.StatusResult) *api.Status {
	var body bytes.Buffer
	if err := result.Encode(json.NewEncoder(&body)); err != nil {
		t.Fatal(err)
	}
	var answer api.StatusResponse
	if err := answer.UnmarshalJSON([]byte(`{"results":[` + body.String() + `]}`)); err != nil {
		t.Fatal(err)
	}
	sent, _ := json.Marshal(result)
	if got, _ := json.Marshal(answer.Results[0]); !bytes.Equal(got, sent) {
		t.Errorf("sent %.300s, and got %.300s", sent, got)
	}
	return answer.Results[0].Status
}

func TestATrimmedSliceMakesTheSameCertificate(t *testing.T) {
	for _, validators := range []policy.Set{everyone, issuertest.Set(1, 2, 3, 4, 5), issuertest.Set(1, 2, 4, 5, 6, 7)} {
		p, r, status := issued(t, validators)
		packer := api.Packer{Quorum: p.Quorum}
		in := carry(t, packer.Next(status, nil)).Inclusion
		if err := in.Verify(p, r); err != nil || !in.Complete || len(in.Slice.Signatures) != p.Quorum {
			t.Fatalf("validated by %v: complete %v, signed by %v: %v", validators, in.Complete, in.Slice.Signers(), err)
		}
		if der, err := in.Standalone(p, r); !bytes.Equal(der, status.Certificate) {
			t.Errorf("validated by %v, it makes another certificate: %v", validators, err)
		}
	}
}

func TestASliceStaysWholeIfAnEarlySignerDidNotValidate(t *testing.T) {
	p, _, status := issued(t, everyone)
	status.Inclusion.Entry.Validators = issuertest.Set(1, 2, 4, 5, 7)
	packer := api.Packer{Quorum: p.Quorum}
	if signers := packer.Next(status, nil).Status.Inclusion.Slice.Signers(); signers != everyone {
		t.Errorf("it has the signatures of %v", signers)
	}
}

func TestABareAnswerKeepsOnlyTheInclusionsThatMakeCertificates(t *testing.T) {
	_, _, status := issued(t, everyone)
	packer := api.Packer{Bare: true}
	if got := carry(t, packer.Next(status, nil)); got.Inclusion == nil || got.Certificate != nil {
		t.Error("a standalone certificate is not sent as its inclusion")
	}
	status.Certificate = []byte("of another form")
	if got := carry(t, packer.Next(status, nil)); got.Inclusion != nil || got.Certificate == nil || status.Inclusion == nil {
		t.Error("only the answer must lose the inclusion, and it must keep the certificate")
	}
}
