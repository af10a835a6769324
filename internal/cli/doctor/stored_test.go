package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

func TestAbsentFilesAreFound(t *testing.T) {
	l, data := logtest.New(t, 1, 1, 1), t.TempDir()
	outcomes := filepath.Join(data, archive.Folder)
	must(t, os.Mkdir(outcomes, 0o700))
	for _, batch := range []string{"0", "1"} {
		must(t, os.WriteFile(filepath.Join(outcomes, batch), nil, 0o600))
	}
	findings := func() []Finding {
		e := &exam{config: &config.Config{Data: data}, Identity: &config.Identity{Policy: l.Policy()}}
		e.absent(l.Dir, "")
		return e.findings
	}
	if found := findings(); len(found) > 0 {
		t.Errorf("with all there: %v", found)
	}
	must(t, os.Remove(l.BatchFile(1)))
	expectFinding(t, findings(), Warn, "lacks files of 1 live batches")
	must(t, os.Remove(filepath.Join(outcomes, "0")))
	expectFinding(t, findings(), Warn, "outcomes of 1 live batches are missing, from 0 on")
}

func TestTheCheckOfStoredFilesLooksForAbsentOnes(t *testing.T) {
	l, data := logtest.New(t, 1, 1, 1), filepath.Join(t.TempDir(), "data")
	must(t, datadir.Init(data, l.Policy(), 1))
	must(t, os.CopyFS(datadir.Layout(data).Log, os.DirFS(l.Dir)))
	e := &exam{config: &config.Config{Data: data}, Identity: &config.Identity{Policy: l.Policy(), Number: 1}}
	e.stored(t.Context())
	expectFinding(t, e.findings, Warn, "outcomes of 2 live batches are missing")
}

func TestALostFileOfRequestsIsFound(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Instant: true}, 7)
	script := originstest.New(t, p)
	for batch := range uint64(2) {
		script.Enter(sealtest.Item(p, int(batch), batch).Request)
		script.Close()
	}
	e, dir := &exam{config: &config.Config{Data: script.Data}, Identity: &config.Identity{Policy: p}}, datadir.Layout(script.Data).Requests
	must(t, e.checkRequests(dir))
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	if must(t, os.Remove(files[0])); e.checkRequests(dir) == nil {
		t.Error("it passes")
	}
}

func TestAKeyFileThatCannotRecordItsLogFails(t *testing.T) {
	c := install(t, "127.0.0.1:1")
	id, err := c.Identity()
	must(t, err)
	e := &exam{config: c, Identity: id}
	if e.keyFiles(); len(e.findings) > 0 {
		t.Errorf("one that can: %v", e.findings)
	}
	must(t, os.Remove(c.Keys)) // No mode keeps root out.
	e.identity(t.Context())
	expectFinding(t, e.findings, Fail, "must record which log")
}

func TestDamagedCustomersAreFound(t *testing.T) {
	c := install(t, "127.0.0.1:1")
	id, err := c.Identity()
	must(t, err)
	e, dir := &exam{config: c, Identity: id}, datadir.Layout(c.Data).ACME
	must(t, os.MkdirAll(dir, 0o700))
	must(t, os.WriteFile(filepath.Join(dir, "customers"), []byte("account bighost\n#00000000\n"), 0o600))
	e.stored(t.Context())
	expectFinding(t, e.findings, Warn, "customers is damaged")
}
