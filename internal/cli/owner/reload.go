package owner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/hook"
)

const (
	reloadTimeout = 10 * time.Minute
	// reloadHeadStart is how long a command has to itself, before the next is started as well.
	reloadHeadStart = 2 * time.Second
)

// oweReload notes, before a file changes, that the server must be told. The note
// outlasts a crash and a command that fails, and the next run then acts on it. It is
// written even with no command, since another run may have one. Where there may be
// one, it has the certificate that the server is left with until that succeeds.
func (s *site) oweReload() error {
	s.noting.Lock()
	defer s.noting.Unlock()
	s.changes++
	// A note from before there was a server.pem, or a command, gets its certificate late.
	if s.has(reloadFile) && (len(s.reloads()) == 0 || !s.holds(reloadFile, nil)) {
		return nil
	}
	var loaded []byte
	if served := s.certificateIn(serverFile); served != nil && (len(s.reloads()) > 0 || s.standing() == nil) {
		loaded = encodeCertificate(served.der())
	}
	return errors.Join(os.WriteFile(s.path(reloadFile), loaded, 0o644), s.sync(""))
}

// reloads returns the commands that follow a change.
func (s *site) reloads() []string {
	all := []string{s.runsReload}
	if standing := s.standing(); standing != nil {
		all = append(all, standing.Reload)
	}
	return slices.DeleteFunc(slices.Compact(all), func(command string) bool { return command == "" })
}

// A debt is the commands that have not succeeded since a site's files last changed.
type debt struct {
	*site
	commands []string
	paid     string // the lines of reloadedFile that still hold
	asOf     int    // the site's changes
}

func (s *site) debt() debt {
	s.noting.Lock()
	defer s.noting.Unlock()
	d := debt{site: s, commands: s.reloads(), asOf: s.changes}
	if s.has(reloadFile) {
		return d
	}
	paid, err := os.ReadFile(s.path(reloadedFile))
	d.paid = string(paid)
	d.commands = only(d.commands, func(command string) bool {
		return err == nil && !slices.Contains(strings.Split(d.paid, "\n"), strconv.Quote(command))
	})
	return d
}

// settle notes that the commands have succeeded, unless the files have changed again.
func (d debt) settle() error {
	d.noting.Lock()
	defer d.noting.Unlock()
	if d.changes != d.asOf {
		return nil
	}
	for _, command := range d.commands {
		d.paid += strconv.Quote(command) + "\n"
	}
	if err := errors.Join(d.writeLike(reloadedFile, []byte(d.paid), nil, 0), d.sync("")); err != nil {
		return err
	}
	return d.remove(reloadFile)
}

// fallBack is for a command that has failed. A server that cannot read another draft could not start
// again either, so server.pem goes back to what it has loaded, while that is good. The next run tries anew.
func (d debt) fallBack() error {
	d.noting.Lock()
	defer d.noting.Unlock()
	loaded, served := d.certificateIn(reloadFile), d.certificateIn(serverFile)
	if d.changes != d.asOf || loaded == nil || served == nil || loaded.Draft == served.Draft || d.has(loaded.file(leavingSuffix)) {
		return nil
	}
	k, err := load(d.folder, loaded.file(loaded.suffix()), parseKept) // One that is revoked has no such file.
	if k == nil || d.now().After(k.NotAfter) {
		return err
	}
	d.printf("Warning: the server may be unable to read draft %d, so %s is back at draft %d, which expires at %s.",
		served.Draft, d.path(serverFile), k.Draft, k.NotAfter.UTC().Format(time.RFC3339))
	return d.writeSecret(serverFile, k.withKey(k.der()))
}

// reload runs each command of some debts, once for them all, with their directories on
// its standard input. It tells done of each debt as soon as its own commands have
// ended. It does all this even after ctx has ended, since the files have changed.
func (s *session) reload(ctx context.Context, debts []debt, done func(d debt, ok bool)) error {
	owed, waiting := make(map[string][]int), make([]int, len(debts))
	for i, d := range debts {
		for _, command := range d.commands {
			owed[command] = append(owed[command], i)
		}
		if waiting[i] = len(d.commands); waiting[i] == 0 {
			done(d, true)
		}
	}
	var mu sync.Mutex // held for waiting, failed and errs
	var errs []error
	failed := make([]bool, len(debts))
	var settling errgroup.Group
	settling.SetLimit(max(s.parallel, 1))
	unsettled := make([]error, len(debts))
	ended := func(command string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			errs = append(errs, fmt.Errorf("the reload command %q: %w; the next renew runs it again", command, err))
		}
		for _, i := range owed[command] {
			failed[i] = failed[i] || err != nil
			if waiting[i]--; waiting[i] > 0 {
				continue
			}
			settling.Go(func() error {
				if failed[i] {
					unsettled[i] = debts[i].fallBack()
				} else {
					unsettled[i] = debts[i].settle()
				}
				done(debts[i], !failed[i])
				return nil
			})
		}
	}
	var running sync.WaitGroup
	for _, command := range slices.Sorted(maps.Keys(owed)) {
		var dirs []string
		for _, i := range owed[command] {
			dirs = append(dirs, debts[i].dir)
		}
		over := make(chan struct{})
		running.Go(func() {
			defer close(over)
			ended(command, s.runReload(context.WithoutCancel(ctx), command, dirs))
		})
		select {
		case <-over:
		case <-time.After(reloadHeadStart):
		}
	}
	running.Wait()
	_ = settling.Wait()
	return errors.Join(append(errs, unsettled...)...)
}

// reloadAlone is reload for a run's one site.
func (s *site) reloadAlone(ctx context.Context) error {
	return s.reload(ctx, []debt{s.debt()}, func(debt, bool) {})
}

// reloadDespite is for a run that has failed, and may have changed some files even so.
func (s *site) reloadDespite(ctx context.Context, failure error) error {
	if s.changes == 0 {
		return failure
	}
	return errors.Join(failure, s.reloadAlone(ctx))
}

func (s *session) runReload(ctx context.Context, command string, dirs []string) error {
	var input strings.Builder
	for _, dir := range dirs {
		dir, err := filepath.Abs(dir)
		if err != nil {
			return err
		}
		input.WriteString(dir + "\n")
	}
	running, _ := s.reloading.LoadOrStore(command, new(sync.Mutex))
	running.(*sync.Mutex).Lock()
	defer running.(*sync.Mutex).Unlock()
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	s.printf("Running %s", command)
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	cmd.Dir = "/" // as under a timer, so that a relative path fails while the owner is watching
	cmd.Stdin = strings.NewReader(input.String())
	return hook.Run(cmd, s.printer)
}
