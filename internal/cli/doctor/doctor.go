// Package doctor checks an operator's or a worker's installation, and says how to fix it.
// It takes no lock and changes nothing, so either may be running.
package doctor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/worker"
	"github.com/lantern-trust/lantern/policy"
)

// A Level says how bad a finding is.
type Level string

// Fail means that the operator cannot do its part until it is fixed.
const (
	OK   Level = "ok"
	Warn Level = "warn"
	Fail Level = "FAIL"
)

// A Finding is the result of one check.
type Finding struct {
	Level   Level
	Subject string
	Detail  string
	Fix     string // empty if Detail says it
}

func (f Finding) String() string {
	line := fmt.Sprintf("%-5s %-11s %s", f.Level, f.Subject, f.Detail)
	if f.Fix != "" {
		line += fmt.Sprintf("\n%17s Fix: %s", "", f.Fix)
	}
	return line
}

// timeout bounds all the checks that use the network.
const timeout = 20 * time.Second

// An exam is one group of checks, and what it has found.
type exam struct {
	*config.Identity
	inForce  *policy.Policy
	config   *config.Config
	findings []Finding
}

func (e *exam) ok(subject, format string, args ...any) {
	e.note(OK, subject, fmt.Sprintf(format, args...), "")
}

func (e *exam) note(level Level, subject string, detail any, fix string) {
	e.findings = append(e.findings, Finding{level, subject, fmt.Sprint(detail), fix})
}

// Examine checks the installation whose configuration is at path. If quick
// is set, it does not read the stored data. That saves minutes on a full disk, and is off
// since it misses damage: use it after a change of configuration (journal/decisions/switches.md).
func Examine(ctx context.Context, path string, quick bool) []Finding {
	var first exam
	if !first.files(ctx, path) {
		return first.findings
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	groups := []func(*exam, context.Context){(*exam).machine, (*exam).listeners, (*exam).roster, (*exam).resolver, (*exam).peers}
	groups = append(groups, func(e *exam, ctx context.Context) { e.firewall(ctx, e.inForce, e.config.Validation, e.Number) })
	if !quick {
		groups = append(groups, (*exam).stored)
	}
	findings := make([][]Finding, len(groups))
	pace.Each(groups, -1, func(i int, group func(*exam, context.Context)) {
		e := exam{config: first.config, Identity: first.Identity, inForce: first.inForce}
		group(&e, ctx)
		findings[i] = e.findings
	})
	return append(first.findings, slices.Concat(findings...)...)
}

// files reads what all other checks need, and reports whether it could.
func (e *exam) files(ctx context.Context, path string) bool {
	var err error
	if e.config, err = config.Load(path); err != nil {
		fix := ""
		if _, err := worker.Load(path); err == nil {
			fix = "this is a worker's file: run `lantern worker doctor`"
		}
		e.note(Fail, "config", err, fix)
		return false
	}
	e.ok("config", "%s", path)
	if e.Identity, err = e.config.Identity(); err != nil {
		e.note(Fail, "identity", err, "")
		return false
	}
	return e.identity(ctx)
}

// identity checks the policy and the keys that have been read, and reports whether other checks can follow.
func (e *exam) identity(ctx context.Context) bool {
	if err := e.config.Log.Check(e.Policy); err != nil {
		e.note(Fail, "config", err, "change log.retain_batches")
	}
	if !e.amendments(ctx) {
		return false
	}
	p := e.inForce
	e.ok("policy", "%v: %d of %d operators, every %v", p.Hash(), p.Quorum, len(p.Operators), p.Period)
	e.ok("keys", "those of operator %d, %s", e.Number, p.Operator(e.Number).Name)
	e.keyFiles()
	e.allowances("operator", p, e.config.Validation)
	return true
}

func (e *exam) allowances(who string, p *policy.Policy, c validate.Config) {
	for _, allowance := range c.Allowances(p) {
		e.note(Warn, "tests only", "this "+who+" "+allowance, "")
	}
}
