package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate/observe"
)

// A folder is a part of the data directory, and how to check it.
type folder struct {
	path  string
	check func(path string) error
	level Level // if it is damaged
	fix   string
}

// stored reads what the operator has stored. It leaves out the log's expired
// batches and the index of names, which the operator checks and mends by itself.
func (e *exam) stored(context.Context) {
	if datadir.Check(e.config.Data, e.Policy, e.Number) != nil {
		return // It is reported with the machine.
	}
	const runbook = `; see "Damaged files" in docs/operators/runbooks.md`
	const refetch = "the operator moves it aside and fetches it again" + runbook
	in := datadir.Layout(e.config.Data)
	folders := []folder{
		{in.WAL, e.checkWAL, Fail, `see "Lost disk" in docs/operators/runbooks.md`},
		{in.Recent, checkIndex, Fail, refetch},
		{in.Requests, e.checkRequests, Fail, refetch},
		{in.Endings, checkEndings, Fail, refetch},
		{in.Log, e.checkLog, Fail, "the operator fetches it again" + runbook},
		{filepath.Join(e.config.Data, archive.Folder), archive.Check, Fail, "delete the file and restart, and it is fetched again" + runbook},
		{in.ACME, acme.CheckCustomers, Warn, "an account that has lost its customer's limits must register again with its binding"},
		{in.ACME, runner.Check, Fail, "the operator fetches accounts and finalized orders again by itself" + runbook},
		{in.Observations, observe.Check, Warn, "keep the file: what comes before the damage can still be read"},
		{filepath.Join(e.config.Data, "evidence"), e.checkEvidence, Warn, "get the proof again from another operator's /v1/evidence"},
	}
	errs := make([]error, len(folders))
	var checks sync.WaitGroup
	for i, f := range folders {
		if _, err := os.Stat(f.path); errors.Is(err, fs.ErrNotExist) && slices.Contains(in.Replaceable(), f.path) {
			e.note(Warn, "files", f.path+" is missing", "the operator makes it again when it starts"+runbook)
			continue
		}
		checks.Go(func() { errs[i] = f.check(f.path) })
	}
	checks.Wait()
	for i, f := range folders {
		if errors.Is(errs[i], fs.ErrPermission) {
			f.level, f.fix = Fail, "give the whole data directory to the operator's user, with chown -R"
		}
		if errs[i] != nil {
			e.note(f.level, "files", fmt.Sprintf("in %s: %v", f.path, errs[i]), f.fix)
		}
	}
	if _, err := os.Stat(in.Requests + ".damaged"); err == nil {
		e.note(Warn, "files", "the index of requests was damaged, and has been set aside", "look at the disk, then delete recent.damaged and requests.damaged"+runbook)
	}
	if _, err := os.Stat(in.Endings + ".damaged"); err == nil {
		e.note(Warn, "files", "the key changes and deactivations were damaged, and have been set aside", "look at the disk, then delete endings.damaged"+runbook)
	}
	e.absent(in.Log, runbook)
	if len(e.findings) == 0 {
		e.ok("files", "none is damaged")
	}
}

// absent notes the files of live batches that are not there to be checked.
func (e *exam) absent(logDir, runbook string) {
	store, err := logstore.OpenSnapshot(logDir, e.Policy, slog.New(slog.DiscardHandler))
	if err != nil || store.Latest() == nil {
		return // It is empty, or has been reported.
	}
	fix := "the operator fetches them from its peers when it starts, and may be doing so" + runbook
	if gaps := store.LiveGaps(); gaps > 0 {
		e.note(Warn, "files", fmt.Sprintf("the log lacks files of %d live batches", gaps), fix)
	}
	if lists := archive.Absent(filepath.Join(e.config.Data, archive.Folder), e.Policy, store.Latest().Window); len(lists) > 0 {
		e.note(Warn, "files", fmt.Sprintf("the outcomes of %d live batches are missing, from %d on", len(lists), lists[0]), fix)
	}
}

func (e *exam) checkWAL(dir string) error {
	if err := slicedriver.Check(dir, e.Policy); err != nil {
		return err
	}
	return upgrade.Check(e.config.Data, e.Policy, e.Number)
}

func checkIndex(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil // This release has never run.
	}
	return wal.Check(dir)
}

func checkEndings(dir string) error {
	if files, err := os.ReadDir(dir); errors.Is(err, fs.ErrNotExist) || err == nil && len(files) == 0 {
		return nil // The operator makes it when it starts.
	}
	return kv.Check(dir)
}

// checkRequests also holds the folder to the recent slices, which tell a lost file from a pruned one.
func (e *exam) checkRequests(dir string) error {
	err := checkIndex(dir)
	if err == nil {
		err = origins.Inspect(e.Policy, datadir.Layout(e.config.Data).Recent, dir, func(*origins.Origins) error { return nil })
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A missing folder is made again.
	}
	return err
}

func (e *exam) checkLog(dir string) error {
	if files, err := os.ReadDir(dir); err == nil && len(files) == 0 {
		return nil // The operator has never run.
	}
	return logstore.Check(dir, e.Policy)
}

func (e *exam) checkEvidence(dir string) (failures error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.evidence")) // It fails only on a bad pattern.
	for _, path := range paths {
		proof, err := os.ReadFile(path)
		if err == nil {
			_, err = evidence.Check(e.Policy, message.NewVerifier(), proof)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", filepath.Base(path), err))
		}
	}
	return failures
}
