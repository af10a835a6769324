package doctor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/internal/worker"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/policy"
)

// ExamineWorker checks the worker whose configuration is at path. It may be running.
func ExamineWorker(ctx context.Context, path string) []Finding {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var e exam
	c, err := worker.Load(path)
	if err != nil {
		e.note(Fail, "config", err, "")
		return e.findings
	}
	e.ok("config", "%s", path)
	e.openFiles("worker", "lantern-worker.service")
	e.admin(c.Listen.Admin)
	if c.TLS.Certificate != "" {
		e.certificate(c.TLS.Certificate, c.TLS.Key)
	}
	if own := e.credential(c); own != nil {
		e.core(ctx, c, own)
	}
	return e.findings
}

// credential returns the worker's, if it allows all that the configuration asks for.
func (e *exam) credential(c *worker.Config) *credential.Credential {
	const again = "make another with `lantern worker credential` on the core's machine"
	own, err := credential.Load(c.Credential)
	switch {
	case err != nil:
		e.note(Fail, "credential", err, "give the file to this user, or "+again)
	case c.Checks() && !own.May(credential.Check):
		e.note(Fail, "credential", own.Name+" may not check", "remove validation.resolver, or "+again)
	case c.Serves() && !own.May(credential.Serve):
		e.note(Fail, "credential", own.Name+" may not serve", "remove listen.public, or "+again)
	default:
		e.ok("credential", "that of %s", own.Name)
		if info, err := os.Stat(c.Credential); err == nil && info.Mode()&0o077 != 0 {
			e.note(Warn, "credential", "others than its owner have access to it", "chmod 600 "+c.Credential)
		}
		if own.May(credential.Check) && !c.Checks() {
			e.note(Warn, "credential", "a thief could check with it, and this worker only serves", again+", with --may serve")
		}
		return own
	}
	return nil
}

// core asks the core what it sees of this worker, and for what the other checks need.
func (e *exam) core(ctx context.Context, c *worker.Config, own *credential.Credential) {
	role := credential.Serve
	if c.Checks() {
		role = credential.Check
	}
	greeting, err := hub.AskGreeting(ctx, c.Core, own, role)
	if errors.Is(err, link.ErrOtherRelease) {
		e.note(Fail, "core", fmt.Sprintf("%s: %v", c.Core, err), "upgrade the core and its workers together")
		return
	} else if err != nil {
		e.note(Fail, "core", fmt.Sprintf("%s: %v", c.Core, err),
			fmt.Sprintf("check that it runs with workers.listen there, the firewall, and that it still lists %s%s", own.Name, credential.Suffix))
		return
	}
	p, err := policy.Parse(greeting.Policy)
	if err != nil {
		e.note(Fail, "core", fmt.Sprintf("its policy: %v", err), "upgrade this worker")
		return
	}
	e.ok("core", "operator %d answers at %s, and admits this worker", greeting.Health.Operator, c.Core)
	for _, f := range greeting.Health.Faults {
		e.note(Warn, "core", f.Why, "")
	}
	if i := slices.IndexFunc(greeting.Health.Workers, func(w api.Worker) bool { return w.Name == own.Name }); i >= 0 {
		e.ownState(ctx, c, greeting.Health.Workers[i])
	}
	if me := p.Latest(greeting.Health.Operator); me != nil && c.Serves() && c.TLS.Certificate == "" {
		e.noTLS(me.URL)
	}
	if c.Checks() {
		c.Validation.CanaryZone = greeting.CanaryZone
		e.dnssec(ctx, p, c.Validation)
		e.firewall(ctx, p, c.Validation, greeting.Health.Operator)
		if file := c.Validation.PublicSuffixList; file != "" {
			if _, err := rules.LoadSuffixes(file, p.TestSuffixes); err != nil {
				e.note(Fail, "lists", err, "correct validation.public_suffix_list")
			}
		}
		e.allowances("worker", p, c.Validation)
	}
}

// ownState judges what the core sees of a worker against what that is to do.
func (e *exam) ownState(ctx context.Context, c *worker.Config, w api.Worker) {
	const fix = "its log has the error: journalctl -u lantern-worker"
	lacks := func(role credential.Role) bool { return !slices.Contains(w.Roles, string(role)) }
	listeners := append([][2]string{{"listen.public", c.Listen.Public}, {"listen.admin", c.Listen.Admin}}, consortiumListeners(c.Listen.Consortium)...)
	if w.State != api.WorkerMissing && (c.Serves() || c.Listen.Admin != "") {
		e.changedPorts(ctx, "worker", c.Listen.Admin, listeners)
	}
	switch {
	case w.State == api.WorkerMissing:
		e.note(Warn, "worker", "it is not connected to the core", "start it; if it is running, "+fix)
		e.idlePorts("worker", listeners)
	case w.State != api.WorkerOK:
		e.note(Fail, "worker", w, fix)
	case c.Checks() && lacks(credential.Check), c.Serves() && lacks(credential.Serve):
		e.note(Fail, "worker", "it is connected only to "+strings.Join(w.Roles, " and "), "restart it if its file has changed; otherwise "+fix)
	default:
		e.ok("worker", "it is connected, to %s", strings.Join(w.Roles, " and "))
	}
}

// roster checks a core's folder of credentials.
func (e *exam) roster(context.Context) {
	if e.config.Workers.Listen == "" {
		return
	}
	roster, err := credential.ReadRoster(e.config.Workers.Credentials)
	if err != nil {
		e.note(Fail, "workers", err, "give the file to this user; or delete it, and make a new credential for each worker that it admitted")
	} else if len(roster.Members()) > 0 && roster.Core == nil {
		e.note(Fail, "workers", "the core's own key is gone from "+e.config.Workers.Credentials, "restore it; or empty the folder, and make each worker a new credential")
	}
	for role, setting := range e.config.LeftToWorkers() {
		if !slices.ContainsFunc(roster.Members(), func(m credential.Member) bool { return m.May(role) }) {
			e.note(Fail, "workers", fmt.Sprintf("%s is not set, and no worker may %s", setting, role), "see docs/operators/workers.md")
		}
	}
}

// workers passes on what a running core sees of its workers.
func (e *exam) workers(h *api.Health) {
	for _, w := range h.Workers {
		if w.State == api.WorkerOK {
			e.ok("worker", "%s is connected, to %s", w.Name, strings.Join(w.Roles, " and "))
		} else {
			e.note(Warn, "worker", w, "run `lantern worker doctor` on its machine, or dismiss it: see docs/operators/workers.md")
		}
	}
}
