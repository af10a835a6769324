package owner

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtctls"
)

// alarm says why what a site serves needs its owner at once, or returns "". It goes by
// the files alone, and only reads them, so it needs no lock, no settings and no trust.
func (s *site) alarm(ctx context.Context) string {
	s.loadTheft()
	file := serverFile
	if !s.has(file) {
		file = certificateFile
	}
	if why := s.danger(ctx, file); why != "" {
		return fmt.Sprintf("the certificate in %s %s", file, why)
	}
	if served := s.pairIn(serverFile); served != nil && len(served.key) == 0 && s.standing() != nil && !s.keyIsElsewhere() {
		return serverFile + " has no key"
	}
	if last := s.lastShared(); last != "" {
		if why := s.danger(ctx, last); why != "" {
			return fmt.Sprintf("the key's group can read no newer certificate in %s than one that %s", keptDir, why)
		}
	}
	if s.mayBeStale && s.certificateIn(reloadFile) != nil {
		if why := s.danger(ctx, reloadFile); why != "" {
			return "the server has not been reloaded, and its certificate " + why
		}
	}
	return ""
}

// leftBehind is alarm for the files that some servers are given in place of server.pem. It is
// for a run that has failed or could not start, and so may not have replaced them.
func (s *site) leftBehind(ctx context.Context) string {
	recorded, _ := load(s.folder, settingsFile, parseSettings) // Such a run may not have read them.
	for _, file := range []string{certificateFile, standaloneFile} {
		if s.certificateIn(file) == nil || s.isTheirs(file) || s.isClients(recorded, file) {
			continue
		}
		if why := s.danger(ctx, file); why != "" {
			return fmt.Sprintf("the certificate in %s %s", file, why)
		}
	}
	return ""
}

// doubtReload is for a site whose reload this run cannot try. One that is owed may have failed.
func (s *site) doubtReload() {
	recorded, err := load(s.folder, settingsFile, parseSettings)
	s.mayBeStale = err != nil || s.runsReload != "" || recorded != nil && recorded.Reload != ""
}

// danger says what is wrong with the certificate in a file, or returns "".
func (s *site) danger(ctx context.Context, file string) string {
	const lastDay = "has under a day left"
	k := s.certificateIn(file)
	if k == nil {
		der, err := userfile.Load(s.path(file), userfile.Certificate)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return ""
		} else if err != nil {
			return "cannot be read"
		}
		if foreign, err := x509.ParseCertificate(der); err != nil {
			return "cannot be read"
		} else if foreign.NotAfter.Sub(s.now()) < mtctls.DefaultLag {
			return lastDay
		}
		return ""
	}
	switch s.judge(ctx, k); {
	case k.revoked:
		return "is revoked"
	case s.isStolen(k.PublicKey):
		return "has a stolen key"
	case k.nearlyOver(s.now()):
		return lastDay
	case k.invalid:
		return "does not verify"
	}
	return ""
}

// Alarms is for a renewal that could not start. It reports each site in and below dirs
// that needs its owner at once. The options may lack a policy.
func Alarms(ctx context.Context, o Options, dirs []string, report func(Result)) {
	s := &session{printer: newPrinter(o.Progress)}
	if o.Operator = 0; o.Policy != nil {
		if connected, err := newSession(ctx, o); err == nil {
			s = connected
		}
	}
	for _, dir := range findSites(dirs, func(string, error) {}) {
		untried := &site{session: s, folder: &folder{dir: dir}}
		untried.doubtReload()
		if alarm := cmp.Or(untried.alarm(ctx), untried.leftBehind(ctx)); alarm != "" {
			report(Result{Dir: dir, State: Failed, Error: "nothing was tried", Urgent: true, Alarm: alarm})
		}
	}
}
