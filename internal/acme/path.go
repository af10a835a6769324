package acme

import (
	"encoding/hex"
	"strconv"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

const (
	// Prefix is the path below which a front door serves ACME.
	Prefix = "/acme/"
	// PathDirectory is the path that a client is configured with.
	PathDirectory = Prefix + "directory"
)

const (
	pathNewNonce    = Prefix + "new-nonce"
	pathNewAccount  = Prefix + "new-account"
	pathNewOrder    = Prefix + "new-order"
	pathKeyChange   = Prefix + "key-change"
	pathRevoke      = Prefix + "revoke-cert"
	pathRenewalInfo = Prefix + "renewal-info"

	// These are followed by a thumbprint or an order's ID. Clients sign them
	// and other operators check them, so they are a format.
	pathAccount     = validate.AccountPath
	pathOrder       = Prefix + "order/"
	pathAuthz       = Prefix + "authz/"
	pathChallenge   = Prefix + "challenge/"
	pathFinalize    = Prefix + "finalize/"
	pathCertificate = Prefix + "certificate/"
)

// An authzID names the authorization of one name of an order.
type authzID struct {
	order mtc.Hash
	name  int // index in the order's names
}

func (a authzID) String() string { return hex.EncodeToString(a.order[:]) + "/" + strconv.Itoa(a.name) }

func challengePath(a authzID, method request.Method) string {
	return pathChallenge + a.String() + "/" + method.String()
}

func finalizePath(order mtc.Hash) string { return pathFinalize + order.String() }
