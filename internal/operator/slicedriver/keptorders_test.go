package slicedriver

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A slowOrderKeeper has one request, which is on disk only once the test says so.
type slowOrderKeeper struct {
	OrderKeeper
	given, stored *request.Request
}

func (g *slowOrderKeeper) Keep(_ int, it seal.Item) bool {
	g.given = it.Request
	return true
}

func (g *slowOrderKeeper) Request(mtc.Hash) *request.Request { return g.stored }

func TestACopyIsDoneOnlyOnceItIsOnDiskOrItsParcelIsLost(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	items := []seal.Item{sealtest.Item(p, 0, 0), sealtest.Item(p, 1, 0)}
	parcel := seal.Pack(p, 1, 0, 1, items, sealtest.Unsigned)
	g := new(slowOrderKeeper)
	isDone := func(unread error) bool {
		task := &slicer.Inherit{Policy: p, Copies: []slicer.Copying{{Place: slicer.Place{Parcel: parcel.Name, Item: 1}}}}
		read := func(mtc.Hash) ([]byte, error) { return message.Join(message.SliceParcel, parcel.Marshal()), unread }
		if err := (Tools{OrderKeeper: g, Read: read}).Perform(task); err != nil {
			t.Fatal(err)
		}
		return task.Copies[0].Done
	}
	if isDone(syscall.EMFILE) || !isDone(wal.ErrDamaged) || !isDone(wal.ErrNotFound) {
		t.Error("it must be given up only if its parcel can never be read")
	}
	if isDone(nil) || !bytes.Equal(g.given.Append(nil), items[1].Request.Append(nil)) {
		t.Fatalf("it is done before it is on disk, or the orders were given %+v", g.given)
	}
	if g.stored = g.given; !isDone(nil) {
		t.Error("it is not done once it is on disk")
	}
}
