package slicehost_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// The entry has just five validators, so its compact form needs the signature of the one that is gone.
func TestACertificateOutlastsAPowerCutAndAValidator(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		trees := map[int]*volatile.Tree{}
		for number := range o.up().All() {
			o.stop(number)
		}
		for number := 3; number <= operators; number++ {
			tree, err := volatile.New(o.dirs[number], func(volatile.Op, string) error { return nil })
			logtest.Must(t, err)
			trees[number], o.disks[number] = tree, tree.Open
			o.start(number)
		}
		c := o.obtain(3, 1)
		images := map[int]*volatile.Image{}
		for number, tree := range trees {
			images[number] = tree.Cut()
		}
		for number, image := range images {
			_ = o.halt(number) // It may have met the cut.
			_, err := image.Restore(volatile.Outage{})
			logtest.Must(t, err)
			o.disks[number] = nil
		}
		for number := 1; number < operators; number++ {
			o.start(number)
		}
		o.awaitClose()
		o.await("the view has the slice's signature", func() bool { return o.node(3).Store().SignersOf(0, c.Index).Has(operators) })
		logtest.Must(t, o.verifyCompact(3, c))
	})
}
