package owner

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
)

// A Job is one certificate to get. Paths that are not needed are empty.
type Job struct {
	Options
	Challenge
	// Names are as typed. Those of NamesFile and of CSR are added to them.
	Names     []string
	NamesFile string
	// At most one of CSR and Key gives the key to certify. Without either it
	// is the directory's own, which is made on first use. So is the Account.
	CSR, Key, Account string
	// NewKey replaces the directory's own key, now and at each renewal.
	// A copied key is then good only until its certificate ends. It is off since whatever pins the key
	// would break: set it if nothing does (journal/decisions/renewal.md).
	NewKey bool
	// Reload is a shell command that has the server read its files again.
	Reload string
	// Dir holds the job's files. The default is named after the first name.
	Dir string
	// New drops an interrupted request instead of resuming it.
	New bool
	// Terminal, if set, is where the owner says that a new dns-persist-01 record is up.
	Terminal io.Reader
}

// Run gets the certificate, and returns the path of its PEM file. If ctx ends
// first, running the same job again carries on with the same request.
func Run(ctx context.Context, job Job) (path string, err error) {
	session, err := newSession(ctx, job.Options)
	if err != nil {
		return "", err
	}
	defer session.Close()
	settings, err := job.read(session.printer)
	if err != nil {
		return "", err
	}
	solver, err := session.solver(settings.Challenge)
	if err != nil {
		return "", err
	}
	s, err := session.openSite(job.Dir, settings)
	if err != nil {
		return "", err
	}
	defer s.Close()
	if err := s.takeOver(ctx); err != nil {
		return "", err
	}
	if err := s.obtain(ctx, solver, !job.New, job.Terminal); err != nil {
		return "", s.reloadDespite(ctx, err)
	}
	if err := s.finishAlone(ctx); err != nil {
		return "", fmt.Errorf("the certificate is in %s, but %w", s.dir, err)
	}
	return s.path(certificateFile), nil
}

// openSite makes or opens the directory of a run's one site.
func (s *session) openSite(dir string, wanted *settings) (*site, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := openFolder(dir)
	if errors.Is(err, errBusy) {
		return nil, fmt.Errorf("%s: %w: wait for it, stop it, or give this one its own --out", dir, err)
	} else if err != nil {
		return nil, err
	}
	f.notes = s.printer
	return &site{session: s, folder: f, settings: wanted, say: s.printf}, nil
}

// takeOver makes safe what the directory has, before the request changes it.
func (s *site) takeOver(ctx context.Context) error {
	for _, given := range []string{s.settings.Key, s.settings.Account} {
		if given == "" {
			continue
		}
		for _, file := range []string{certificateFile, standaloneFile, previousFile, nextKeyFile} {
			if s.same(given, file) && !s.same(file, s.settings.Certificate) {
				return fmt.Errorf("%s is going to be replaced, and renewals must read the key again: copy it to another file", given)
			}
		}
	}
	_ = s.loadRecorded() // If it is damaged, it is going to be set aside.
	if _, err := s.listedOrdinary(); err != nil {
		return err
	}
	if s.recorded != nil && s.recorded.Reload != "" && s.settings.Reload == "" {
		s.printf("Note: without --reload, renewals will no longer run %q.", s.recorded.Reload)
	}
	all, err := s.certificates(ctx)  // which also shows if the key must change
	if err != nil && len(all) == 0 { // With some, it comes up again after the new certificate, which it must not hold up.
		return err
	}
	if other, _ := os.ReadFile(s.path(certificateFile)); len(all) == 0 && certificatesOf(other) != nil && !isOrdinary(other) && !s.isTheirs(certificateFile) {
		if err := s.write(previousFile, certificatesOf(other)); err != nil {
			return err
		}
		s.printf("Note: the certificate that was here is copied to %s. Any key that is replaced goes to %s.", s.path(previousFile), s.path(keysDir))
	}
	return s.loadPending()
}

func (s *site) obtain(ctx context.Context, solver client.Solver, resume bool, terminal io.Reader) error {
	progress := s.newProgress(false)
	s.observe = progress.observe
	s.printf("Requesting %s by %v.", strings.Join(s.settings.Names, ", "), solver.Method())
	order, err := s.order(solver, s.settings.NewKey || s.wishesNewKey() || resume && s.forcedToChangeKey(), resume)
	if err != nil {
		return err
	}
	if s.settings.DNSPersist {
		id, err := s.client.AccountID(ctx, order.Account)
		if err != nil {
			s.printf("Warning: the record below is wrong if the account is an ACME one that has changed its key: %v", err)
		}
		s.printf("%s", persistRecord(s.client.Policy(), order.Request.Account, id, s.settings.Names))
		if terminal != nil && s.madeAccount && !s.awaitRecord(ctx, terminal) {
			return pace.Why(ctx)
		}
	}
	if order.Receipt != nil {
		progress.waitFor(order.Receipt)
	}
	save := order.Acknowledged
	order.Acknowledged = func(ack client.Ack) error {
		defer progress.acknowledged(ack)
		return save(ack)
	}
	var k *kept
	var unkept error
	order.Issued = func(der []byte) { k, unkept = s.accept(ctx, der) }
	der, err := s.client.Obtain(ctx, order)
	if der == nil {
		return s.fail(ctx, err)
	}
	if s.endCleanup(ctx, err); unkept != nil {
		return unkept
	}
	s.printf("Issued and verified: entry %d, validated by operators %v, valid until %s.",
		k.Index, policy.Set(k.Validators), k.NotAfter.UTC().Format(time.RFC3339))
	return nil
}

// awaitRecord reports whether the owner has said to go on. Only the owner can tell when all name servers have the record.
func (s *site) awaitRecord(ctx context.Context, terminal io.Reader) bool {
	s.printf("Press Enter once your name servers have that record.")
	pressed := make(chan struct{})
	go func() {
		defer close(pressed)
		bufio.NewScanner(terminal).Scan() // With no input, there is nobody to wait for.
	}()
	select {
	case <-pressed:
		return true
	case <-ctx.Done():
		return false
	}
}
