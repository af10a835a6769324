package doctor

import (
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/peer"
)

func TestAPeerThatIsNotHeardIsNoSpare(t *testing.T) {
	identity, err := install(t, "127.0.0.1:53").Identity()
	must(t, err)
	e := exam{Identity: identity, inForce: identity.Policy}
	e.judgePeers(make([]peer.Reading, 4), make([]error, 4), []api.Peer{{Operator: 2}, {Operator: 3, Up: true}, {Operator: 4, Up: true}})
	expectFinding(t, e.findings, Warn, "does not hear from it")
	expectFinding(t, e.findings, Warn, "none to spare")
}
