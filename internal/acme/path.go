package acme

import (
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

const (
	// Prefix is the path below which a front door serves ACME.
	Prefix = "/acme/"
	// PathDirectory is the path that a client is configured with.
	PathDirectory = Prefix + "directory"
	// PathConsortium is the one for a client that any operator may serve.
	PathConsortium = Prefix + "consortium"
	// PathHealth is the health check of the consortium's name. [HealthChecks] answers it.
	PathHealth = Prefix + "health"
)

const (
	pathNewNonce    = Prefix + "new-nonce"
	pathNewAccount  = account.PathNewAccount
	pathNewOrder    = Prefix + "new-order"
	pathKeyChange   = ending.PathKeyChange
	pathRevoke      = order.PathRevoke
	pathRenewalInfo = Prefix + "renewal-info"

	// These are followed by a thumbprint or an order's ID. Clients keep such
	// URLs, so they never change.
	pathAccount     = ending.PathAccount
	pathOrder       = Prefix + "order/"
	pathAuthz       = Prefix + "authz/"
	pathChallenge   = Prefix + "challenge/"
	pathFinalize    = order.PathFinalize
	pathCertificate = Prefix + "certificate/"

	// pathStandalone follows a certificate's path.
	pathStandalone = "/standalone"
	pathCompact    = "/compact" // likewise
)
