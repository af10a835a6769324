package operator

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestARequestIsReadBackAloneAndNeverDamaged(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	p, _ := policytest.New(policy.Policy{}, 4)
	requests, dir, name := []*request.Request{lanetest.Request(0, 0), lanetest.Request(0, 1), lanetest.Request(0, 2)}, t.TempDir(), mtc.Hash{1}
	log, err := wal.Open(wal.Dir(dir), wal.Skip)
	must(err)
	defer log.Close()
	must(log.Commit([]wal.Entry{{Key: name, Data: message.Join(message.Parcel, lanetest.Parcel(1, 0, requests...))}}))
	var b readBack
	read := func(i int) error {
		var o tally.Outcome
		o.ID, o.Parcel, o.Position = requests[i].ID(p), name, i
		r, err := b.request(log, p, o)
		if err == nil && !bytes.Equal(r.Append(nil), requests[i].Append(nil)) {
			t.Errorf("request %d came back as %+v", i, r)
		}
		return err
	}
	must(read(0))

	files, _ := filepath.Glob(filepath.Join(dir, "*.wal"))
	data, err := os.ReadFile(files[0])
	must(err)
	data[bytes.LastIndex(data, requests[2].Append(nil))+bytes.Index(requests[2].Append(nil), []byte(requests[2].Names[0]))] ^= 1
	must(os.WriteFile(files[0], data, 0o600))
	must(read(1))
	if err := read(2); !errors.Is(err, wal.ErrDamaged) {
		t.Errorf("a damaged request: %v", err)
	}
}
