package driver

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
)

// A diary is a World that notes what is done.
type diary struct {
	World
	done []string
}

func (d *diary) Commit([]wal.Entry) error {
	d.done = append(d.done, "sync")
	return nil
}

func (d *diary) Send(_ int, _ peer.Class, msg []byte) { d.done = append(d.done, string(msg)) }
func (d *diary) Start(t node.Task)                    { d.done = append(d.done, fmt.Sprintf("%T", t)) }

func TestOnlyWhatIsEarlyGoesBeforeTheSync(t *testing.T) {
	d, to := &diary{}, policy.Set(0).With(2)
	err := Apply(node.Ready{
		Writes: []node.Write{{}},
		Sends:  []node.Send{{To: to, Raw: []byte("vote")}, {To: to, Raw: []byte("signature"), Early: true}},
		Tasks:  []node.Task{&node.Sign{}, &node.Publish{}, &node.Tally{}},
	}, d)
	if want := []string{"signature", "*node.Tally", "sync", "vote", "*node.Sign", "*node.Publish"}; err != nil || !slices.Equal(d.done, want) {
		t.Errorf("got %q and %v, want %q", d.done, err, want)
	}
}
