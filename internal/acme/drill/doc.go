// Package drill tries ACME on a running consortium: with stock clients, and with
// a front door that lies. Run it with
//
//	go test -tags drill ./internal/acme/drill
//
// It needs Debian's certbot, lego, dehydrated, Caddy and web servers, gdnsd and Unbound, and Traefik.
package drill
