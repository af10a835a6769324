package operator

import (
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) openACME(with Parts, secret [32]byte) (err error) {
	o.acme, err = acme.Open(acme.Options{
		Policy: o.policy, Self: o.number, Config: o.config.ACME, Dir: o.dir.ACME, Disk: with.Disk, Secret: secret,
		Rate:          o.intakeRate(),
		CAAIdentities: o.config.Validation.CAAIdentities,
		Issuer:        o,
		Validator:     wrap[acme.Validator](with.Challenges, o.validator),
		Log:           o.store,
		Peers:         acme.Peers{Client: o.network.Client, From: peer.From},
		Now:           func() time.Time { return o.parts.now() },
		Logger:        o.log,
	})
	if err == nil {
		o.metrics.MustRegister(o.acme.Collectors()...)
	}
	return err
}

// peerCalls serves the calls of other operators.
func (o *Operator) peerCalls() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+acme.PeerPath, o.acme.PeerHandler())
	return mux
}

// byMethod leaves an ACME order to the witness, which tried its challenges
// before it was finalized, and has the validator check any other request now.
type byMethod struct{ *Operator }

func (v byMethod) Submit(job validate.Job) {
	if job.Request.Method == request.ACME {
		v.acme.Submit(job)
	} else {
		v.validator.Submit(job)
	}
}
