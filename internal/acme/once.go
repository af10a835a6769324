package acme

import "strings"

// ActsOnce reports whether a call to a path may, if it is served again, find its own work
// done and answer otherwise: that the account exists or is closed, or the certificate is replaced or revoked.
func ActsOnce(path string) bool {
	return path == pathNewAccount || path == pathNewOrder || path == pathKeyChange || path == pathRevoke || strings.HasPrefix(path, pathAccount)
}
