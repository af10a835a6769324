package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/hook"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const challengePath = "/.well-known/acme-challenge/"

// hookTimeout keeps one DNS hook that hangs from holding up its other orders for good.
const hookTimeout = 10 * time.Minute

// A Challenge is what must be shown for one name, as in RFC 8555, section 8.
type Challenge struct {
	Name             string // as in the request: a wildcard keeps its "*."
	Token            string
	KeyAuthorization string
}

// Challenges returns a request's challenges, one for each name.
func Challenges(p *policy.Policy, r *request.Request) ([]Challenge, error) {
	thumbprint, err := request.Thumbprint(r.Account)
	if err != nil {
		return nil, err
	}
	order, challenges := r.OrderID(p), make([]Challenge, len(r.Names))
	for i, name := range r.Names {
		token := request.Token(order, name)
		challenges[i] = Challenge{Name: name, Token: token, KeyAuthorization: request.KeyAuthorization(token, thumbprint)}
	}
	return challenges, nil
}

// A Solver puts challenge responses where the operators will look.
type Solver interface {
	// Method returns the kind of challenge that it answers.
	Method() request.Method
	// Present returns once the world can see the responses. It may be given
	// ones that are up already.
	Present(context.Context, []Challenge) error
	// Remove takes them down. It may be given ones that are not up.
	Remove(context.Context, []Challenge) error
}

// Standalone answers http-01 from memory. Serve it on port 80, alone or under
// /.well-known/acme-challenge/. The zero value is ready to use.
type Standalone struct {
	responses sync.Map // by URL path
}

// Method returns request.HTTP01.
func (*Standalone) Method() request.Method { return request.HTTP01 }

// Present starts answering the challenges.
func (s *Standalone) Present(_ context.Context, challenges []Challenge) error {
	for _, c := range challenges {
		s.responses.Store(challengePath+c.Token, c.KeyAuthorization)
	}
	return nil
}

// Remove stops answering the challenges.
func (s *Standalone) Remove(_ context.Context, challenges []Challenge) error {
	for _, c := range challenges {
		s.responses.Delete(challengePath + c.Token)
	}
	return nil
}

func (s *Standalone) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	response, ok := s.responses.Load(r.URL.Path)
	if !ok {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "text/plain")
	_, _ = io.WriteString(w, response.(string))
}

// WebRoot answers http-01 with files below the directory that a web server
// serves for every name.
type WebRoot string

// Method returns request.HTTP01.
func (WebRoot) Method() request.Method { return request.HTTP01 }

// Present writes a file for each challenge.
func (root WebRoot) Present(ctx context.Context, challenges []Challenge) error {
	return root.await(ctx, func() error { return root.write(challenges) })
}

// await gives up on work a little after ctx has ended, since a mount can hang for good.
func (root WebRoot) await(ctx context.Context, work func() error) error {
	const grace = 2 * time.Second
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(grace):
		return fmt.Errorf("web root %s does not answer: %w", root, pace.Why(ctx))
	}
}

func (root WebRoot) write(challenges []Challenge) error {
	// The web server's user can often write here, and could plant a link.
	dir, err := os.OpenRoot(string(root))
	if err != nil {
		return fmt.Errorf("web root: %w", err)
	}
	defer dir.Close()
	// That user must also be able to read, whatever our umask is.
	for _, name := range []string{".well-known", responseFile("")} {
		if err = dir.Mkdir(name, 0o755); err == nil {
			err = dir.Chmod(name, 0o755)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return root.explain(err)
		}
	}
	for _, c := range challenges {
		if err = dir.WriteFile(responseFile(c.Token), []byte(c.KeyAuthorization), 0o644); err == nil {
			err = dir.Chmod(responseFile(c.Token), 0o644)
		}
		if err != nil {
			return root.explain(err)
		}
	}
	return nil
}

// explain names the link that err comes of, if the way to the responses has one.
func (root WebRoot) explain(err error) error {
	for _, name := range []string{".well-known", responseFile("")} {
		link := filepath.Join(string(root), name)
		if target, notLink := os.Readlink(link); notLink == nil {
			return fmt.Errorf("%s is a link to %s, and only a relative link that stays within the web root is followed: "+
				"make it a directory, or give a web root that has the directory itself: %w", link, target, err)
		}
	}
	return fmt.Errorf("web root %s: %w", root, err)
}

// Remove deletes the challenges' files.
func (root WebRoot) Remove(ctx context.Context, challenges []Challenge) error {
	return root.await(ctx, func() error { return root.remove(challenges) })
}

func (root WebRoot) remove(challenges []Challenge) error {
	var errs []error
	for _, c := range challenges {
		if err := os.Remove(filepath.Join(string(root), responseFile(c.Token))); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

func responseFile(token string) string { return filepath.Join(".", challengePath, token) }

// DNSHook answers dns-01 by running a program, with no shell, once for each name:
//
//	PROGRAM present _acme-challenge.example.com. VALUE
//	PROGRAM cleanup _acme-challenge.example.com. VALUE
//
// It must add or remove that one TXT value and leave others alone, since a
// wildcard and its base name share a record name.
type DNSHook struct {
	Program string
	// Propagation is how long to wait, after the last record is added, for
	// all of the zone's name servers to have it.
	Propagation time.Duration
	// Parallel, if over 1, is for how many orders [Client.ObtainAll] runs the program at once.
	// It must then be safe beside itself, and beside any other hook.
	// It is off since hooks that edit a file are not. Set it for many sites and a hook that calls an API:
	// 640 sites took 49 s in place of 1,280 (journal/decisions/renewing-many-sites.md).
	Parallel int
	// Output takes what the program prints; nil discards it.
	Output io.Writer
}

// MaxParallelHooks is the most calls that run side by side, of all programs together.
const MaxParallelHooks = 64

func (h DNSHook) each(ctx context.Context, challenges []Challenge) iter.Seq[Challenge] {
	if h.Parallel > 1 {
		return sideBySide(ctx, challenges)
	}
	return inTurn(ctx, challenges)
}

// Method returns request.DNS01.
func (DNSHook) Method() request.Method { return request.DNS01 }

// Present adds the TXT records.
func (h DNSHook) Present(ctx context.Context, challenges []Challenge) error {
	for c := range h.each(ctx, challenges) {
		if err := h.run(ctx, "present", c); err != nil {
			return err
		}
	}
	pace.For(ctx, h.Propagation)
	return pace.Why(ctx)
}

// Remove removes the TXT records.
func (h DNSHook) Remove(ctx context.Context, challenges []Challenge) error {
	var errs []error
	for c := range h.each(ctx, challenges) {
		err := h.run(ctx, "cleanup", c)
		if errs = append(errs, err); errors.Is(err, context.DeadlineExceeded) {
			break // it would hang for each name
		}
	}
	return errors.Join(errs...)
}

func (h DNSHook) run(ctx context.Context, verb string, c Challenge) error {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	record := "_acme-challenge." + strings.TrimPrefix(c.Name, "*.") + "."
	cmd := hook.Command(ctx, h.Program, verb, record, request.TXTValue(c.KeyAuthorization))
	if err := hook.Run(cmd, h.Output); err != nil {
		return fmt.Errorf("DNS hook (%s %s): %w", verb, record, errors.Join(err, pace.Why(ctx)))
	}
	return nil
}
