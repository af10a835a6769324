package acme

import (
	"github.com/lantern-trust/lantern/mtc"
)

// Prefix is the path below which a front door serves ACME.
const Prefix = "/acme/"

func finalizePath(order mtc.Hash) string { return Prefix + "finalize/" + order.String() }
