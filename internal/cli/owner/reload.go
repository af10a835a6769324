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
	"strings"
	"time"
)

const reloadTimeout = 10 * time.Minute

// oweReload notes, before a file changes, that the server must be told. The note
// outlasts a crash and a command that fails, and the next run then acts on it.
func (s *site) oweReload() error {
	if len(s.reloads) == 0 || s.has(reloadFile) {
		return nil
	}
	return errors.Join(os.WriteFile(s.path(reloadFile), nil, 0o644), s.sync(""))
}

// reload runs each command that some of the sites are owed, once for them all,
// with their directories on its standard input. It does so even after ctx has
// ended, since the files have changed.
func (s *session) reload(ctx context.Context, sites ...*site) error {
	owed := make(map[string][]*site)
	sites = slices.DeleteFunc(slices.Clone(sites), func(site *site) bool { return !site.has(reloadFile) })
	for _, site := range sites {
		for _, command := range site.reloads {
			owed[command] = append(owed[command], site)
		}
	}
	var errs []error
	failed := make(map[string]bool)
	for _, command := range slices.Sorted(maps.Keys(owed)) {
		if err := s.runReload(context.WithoutCancel(ctx), command, owed[command]); err != nil {
			errs, failed[command] = append(errs, fmt.Errorf("the reload command %q: %w; the next renew runs it again", command, err)), true
		}
	}
	for _, site := range sites {
		if len(site.reloads) > 0 && !slices.ContainsFunc(site.reloads, func(command string) bool { return failed[command] }) {
			errs = append(errs, site.remove(reloadFile))
		}
	}
	return errors.Join(errs...)
}

func (s *session) runReload(ctx context.Context, command string, sites []*site) error {
	var dirs strings.Builder
	for _, site := range sites {
		dir, err := filepath.Abs(site.dir)
		if err != nil {
			return err
		}
		dirs.WriteString(dir + "\n")
	}
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	s.printf("Running %s", command)
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	cmd.Dir = "/" // as under a timer, so that a relative path fails while the owner is watching
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(dirs.String()), s.printer, s.printer
	cmd.WaitDelay = time.Second // a server that it starts may keep the output open
	if err := cmd.Run(); !errors.Is(err, exec.ErrWaitDelay) {
		return err
	}
	return nil
}

func commands(all ...string) []string {
	return slices.DeleteFunc(slices.Compact(all), func(command string) bool { return command == "" })
}
