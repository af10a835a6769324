package decision

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally/tallytest"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestASecondEntryOfARequestIsNoRenewal(t *testing.T) {
	p, keys := policytest.New(policy.Policy{Start: time.Now().Add(-2 * time.Hour).Truncate(time.Second)}, 7)
	data, script, author := t.TempDir(), tallytest.New(p), &history.Author{Policy: p, Keys: keys}
	logtest.Must(t, os.Mkdir(datadir.Layout(data).Log, 0o700))
	log, r := logtest.Open(t, datadir.Layout(data).Log, p, logstore.Config{}), lanetest.Request(0, 0)
	enter := func(yes policy.Set) uint64 {
		script.Say(r, yes)
		result := script.Close()
		logtest.Must(t, author.Publish(log.Store, result.Window, result.Bundles, p.Members()))
		return result.Window.Head().Start
	}
	first := enter(0b111110)
	script.Absent = 1 << 1
	enter(p.Members())

	dir := filepath.Join(data, archive.Folder)
	outcomes, err := archive.Open(archive.Options{
		Policy: p, Self: 1, Dir: dir, Log: log.Store, Logger: logtest.Logger(t), Read: func(name mtc.Hash) ([]byte, error) { return script.Stored[name], nil },
	})
	logtest.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- outcomes.Run(ctx) }()
	defer func() { stop(); <-done }()
	logtest.Eventually(t, "both lists are archived", func() bool {
		_, err := os.Stat(filepath.Join(dir, "1"))
		return err == nil
	})

	got, err := Sites(p, &request.Decision{List: revocation.New([]revocation.Range{revocation.One(first)}, nil)}, data, false)
	if err != nil || !strings.Contains(got, "covers: 2") || !strings.Contains(got, "0 of their 1 sites") {
		t.Errorf("got %v and:\n%s", err, got)
	}

	logtest.FlipBit(t, filepath.Join(dir, "0"), 10)
	var notes strings.Builder
	if _, err := (Draft{Data: data, Indexes: []string{strconv.FormatUint(first, 10)}, Notes: &notes}).Make(p); err != nil || !strings.Contains(notes.String(), "lacks the outcomes") {
		t.Errorf("a draft beside a damaged list: %v, and it notes %q", err, &notes)
	}
	sweep := outcomes.NewReader()
	defer sweep.Close()
	_, _, err = sweep.Reentered(log.Latest().Window, 0)
	logtest.Must(t, err)
	logtest.Eventually(t, "the archive has mended it", func() bool { return archive.Check(dir) == nil })
}
