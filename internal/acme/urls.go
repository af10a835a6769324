package acme

import (
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/policy"
)

// A reach says which front doors take the calls that are signed for a base URL.
type reach int

const (
	notHere  reach = iota
	onlyHere       // this door's own URL
	unlisted       // one that the operators have agreed on outside the policy: each takes it for its own, since it may have moved from there
	anyDoor        // the consortium's name, or that of an operator which has been removed
)

// reachOf returns the reach of the base URL for which a call is signed.
func (s *Server) reachOf(base string, r *http.Request) reach {
	p := s.newest()
	for shared := range p.SharedURLs() {
		if base == shared && !isAtHome(r) && base != s.base() {
			return anyDoor
		}
	}
	isBase := func(url string) bool { return strings.TrimRight(url, "/") == base }
	switch {
	case s.isListedAsOwn(p, base):
		return onlyHere
	case slices.ContainsFunc(s.URLs, isBase):
		return unlisted
	case isBase(s.Config.URL):
		return onlyHere
	case isVacant(p.At(s.published()), base):
		return anyDoor
	}
	return notHere
}

// isVacant reports whether a base URL was that of an operator which has been removed. While one is a member's, no other may answer under it.
func isVacant(inForce *policy.Policy, base string) (vacant bool) {
	for p := range inForce.History() {
		for i := range p.Operators {
			o := &p.Operators[i]
			if listed := basesOf(o); !slices.Contains(listed[:], base) {
				continue
			}
			if inForce.Members().Has(o.Number) {
				return vacant
			}
			vacant = true
		}
	}
	return vacant
}

// isAtHome reports whether a call is about orders, which are kept at the door that made them.
func isAtHome(r *http.Request) bool { return r.PathValue("order") != "" || r.PathValue("page") != "" }

// isListedAsOwn reports whether the policy gives this front door a base URL. When the door
// moves, its new URL counts at once, and the old one while its orders are kept.
func (s *Server) isListedAsOwn(newest *policy.Policy, base string) bool {
	for p := range newest.History() {
		if listed := basesOf(p.Latest(s.Self)); slices.Contains(listed[:], base) {
			return true
		}
		if p.First() <= s.Orders.OldestKept() {
			break
		}
	}
	return false
}

// home returns the base URL of the orders that a call makes or lists.
func (s *Server) home(c *call) string {
	if c.shared {
		return s.base()
	}
	return c.base
}

// accountBase returns the base of the account URL that a call's client is to put in DNS records.
func (s *Server) accountBase(c *call) string {
	for shared := range s.newest().SharedURLs() {
		if strings.HasPrefix(c.message.Account, shared+pathAccount) {
			return shared
		}
	}
	return c.base
}

// sharedBase returns the consortium's name in the policy in force, or "".
func (s *Server) sharedBase() string { return s.newest().At(s.published()).SharedURL }

// index returns the URL of the directory that a request belongs to.
func (s *Server) index(r *http.Request) string {
	if shared := s.sharedBase(); shared != "" && ByName(s.newest(), r) {
		return shared + PathConsortium
	}
	return s.base() + PathDirectory
}

// ByName reports whether a request came by a name that the consortium's operators share, or once did.
func ByName(p *policy.Policy, r *http.Request) bool {
	for shared := range p.SharedURLs() {
		if strings.EqualFold(hostOf(shared), hostOf(r.Host)) {
			return true
		}
	}
	return false
}

// hostOf returns the host of a base URL or a Host header, with its port unless that is a default one.
func hostOf(url string) string {
	host, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(url, "https://"), "http://"), "/")
	return strings.TrimSuffix(strings.TrimSuffix(host, ":443"), ":80")
}
