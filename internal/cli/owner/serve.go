package owner

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
)

// toServe chooses the certificate for a server that cannot choose for each client.
// served is the one in server.pem, if any. It returns nil if there is none that works,
// and server.pem must then be left as it is.
//
// The choice is the newest that nearly all clients can check, or failing that the
// one that most can, which is the oldest.
func (s *site) toServe(all []*kept, served *kept, now time.Time) *kept {
	names := s.names(all)
	// A name that was added cannot load anywhere before its certificate is known,
	// so it is no reason to hurry the names that work.
	working := names
	for _, k := range slices.Concat([]*kept{served}, all) {
		if k != nil && len(overlap(names, k.Names)) > 0 {
			working = overlap(names, k.Names)
			break
		}
	}
	fit := only(all, func(k *kept) bool { return s.usable(k, all[0], now) && answersFor(k.Names, working...) })
	choices := only(fit, func(k *kept) bool { return covers(k.Certificate, names) })

	works := served != nil && s.usable(served, all[0], now) && answersFor(served.Names, working...)
	switch {
	case works && served.lasts(now):
		if s.blind() { // it may not know what the last run knew, or that a newer one is revoked
			return served
		}
		newer := func(k *kept) bool { return newestFirst(k, served) < 0 }
		if !slices.ContainsFunc(choices, func(k *kept) bool { return newer(k) && k.widelyKnown(now) }) {
			choices = fit // an added name does not hold back the names that work
		}
		choices = append(only(choices, newer), served)
	case len(choices) == 0:
		choices = fit
	}
	next := mostKnown(choices, now)
	if works && next != nil && s.outshines(served, next, now) {
		return served
	}
	return next
}

func mostKnown(choices []*kept, now time.Time) *kept {
	lasting := only(choices, func(k *kept) bool { return k.lasts(now) })
	switch i := slices.IndexFunc(lasting, func(k *kept) bool { return k.widelyKnown(now) }); {
	case i >= 0:
		return lasting[i]
	case len(lasting) > 0:
		return lasting[len(lasting)-1]
	case len(choices) > 0:
		return choices[0]
	}
	return nil
}

// outshines reports whether a certificate, though near its end, still suits more visitors than its successor:
// to the last while no browser takes that, and for all but two gaps of the timer while some do not.
func (s *site) outshines(k, next *kept, now time.Time) bool {
	return k.compact != nil && !s.isStolen(k.PublicKey) && (next.compact == nil || !next.widelyKnown(now) && k.holdsOut(now))
}

// usable reports whether a server could present k, and clients would accept it.
func (s *site) usable(k, newest *kept, now time.Time) bool {
	hasKey := len(k.key) > 0
	if len(newest.key) == 0 && s.keyIsElsewhere() { // the server is then given only the newest key
		hasKey = bytes.Equal(k.PublicKey, newest.PublicKey)
	}
	return hasKey && !k.revoked && !k.invalid && now.Before(k.NotAfter) && k.issuedUnder(s.Policy)
}

// keyIsElsewhere reports whether the owner gives the server its key, beside server.pem.
func (s *site) keyIsElsewhere() bool {
	if standing := s.standing(); standing != nil {
		return standing.PublicKey != ""
	}
	served := s.pairIn(serverFile)
	return served != nil && len(served.key) == 0 && !s.has(keyFile)
}

// names returns those that the site is to serve, or nil if nothing says.
func (s *site) names(all []*kept) []string {
	if standing := s.standing(); standing != nil {
		return standing.Names
	} else if len(all) > 0 {
		return all[0].Names
	} else if served := s.certificateIn(serverFile); served != nil {
		return served.Names
	}
	return nil
}

// form returns what server.pem has of k. The standalone form needs no recent batch, but in
// format 3 no browser ever takes it, so there it serves only until there is a compact one.
func (s *site) form(k *kept, now time.Time) []byte {
	if k.widelyKnown(now) || k.standalone == nil || s.Policy.Sliced(k.NotBefore, k.NotAfter) {
		return k.withKey(k.der())
	}
	return k.withKey(k.standalone)
}

// lag is how far behind a client may be. For a certificate of 14 days it is what
// a Go server allows, and for a lab's it is in proportion.
func (k *kept) lag() time.Duration {
	return time.Duration(float64(mtctls.DefaultLag) * k.NotAfter.Sub(k.NotBefore).Hours() / (14 * 24))
}

func (k *kept) widelyKnown(now time.Time) bool {
	return k.compact != nil && now.Sub(cmp.Or(k.arrived, k.NotBefore)) >= k.lag()
}

func (k *kept) nearlyOver(now time.Time) bool { return k.NotAfter.Sub(now) < k.lag() }

// lasts reports whether k is safe to serve until a later run.
func (k *kept) lasts(now time.Time) bool {
	return !k.nearlyOver(now) && (k.leaveBy.IsZero() || now.Before(k.leaveBy))
}

// holdsOut reports whether two more runs of the timer come before k expires, or may be revoked.
func (k *kept) holdsOut(now time.Time) bool {
	twoGaps := k.lag() / (mtctls.DefaultLag / time.Hour) * leavePeriods
	return k.NotAfter.Sub(now) > twoGaps && (k.leaveBy.IsZero() || now.Before(k.leaveBy))
}

// lacking returns one of the names that is not in a certificate, if any is not.
func lacking(cert *mtc.Certificate, names []string) (string, bool) {
	for _, name := range names {
		if !slices.Contains(cert.Names, name) {
			return name, true
		}
	}
	return "", false
}

func covers(cert *mtc.Certificate, names []string) bool {
	_, lacks := lacking(cert, names)
	return !lacks
}

// answersFor reports whether a certificate's names match all of some, themselves or by a wildcard.
func answersFor(own []string, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		_, parent, _ := strings.Cut(name, ".")
		return !slices.Contains(own, name) && !slices.Contains(own, "*."+parent)
	})
}

// overlap returns the names, of either list, that both answer for.
func overlap(a, b []string) []string {
	return only(slices.Concat(a, b), func(name string) bool { return answersFor(a, name) && answersFor(b, name) })
}

func shared(names, others []string) []string {
	return only(names, func(name string) bool { return slices.Contains(others, name) })
}

func only[T any](all []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !wanted(v) })
}
