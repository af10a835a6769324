package mirror_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

func TestDamageAtTheLastArchiveLosesOneBundle(t *testing.T) {
	t.Parallel()
	const damaged, mended = 5, 3
	l := logtest.New(t, slices.Repeat([]int{1000}, 3*logtest.WindowLength)...)
	archive := emptyCopy(t, l)
	pruning := logtest.NewCopy(t, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	for _, c := range []*logtest.Copy{archive, pruning} {
		_, stop := follow(t, c, mirror.Options{}, l.URL)
		awaitWhole(t, c, l)
		stop()
	}
	logtest.Must(t, pruning.Prune())
	follow(t, archive, mirror.Options{}, pruning.URL)
	rot := func(batch uint64, inOutline bool) {
		fromEnd := 100
		if info, err := os.Stat(archive.BatchFile(batch)); err == nil && inOutline {
			fromEnd = int(info.Size()) - 1
		}
		archive.Damage(batch, fromEnd)
		logtest.Must(t, archive.Scrub(batch, func(int) error { return nil }))
		logtest.Eventually(t, "the outline is back", func() bool { g, _ := archive.Gap(batch); return !g.Outline })
	}
	rot(damaged, false)
	rot(mended, true)
	if _, open := archive.Gap(mended); open {
		t.Error("a batch of sound bundles was given up for its outline")
	}

	fresh := emptyCopy(t, l)
	follow(t, fresh, mirror.Options{}, archive.URL)
	logtest.Eventually(t, "a new mirror has every other batch", func() bool { return fresh.Count() == l.Count() && fresh.Progress().Gaps == 1 })

	gap, _ := archive.Gap(damaged)
	outline, err := archive.Outline(damaged)
	logtest.Must(t, err)
	kept, err := archive.BeginCopy(gap, outline)
	logtest.Must(t, err)
	defer kept.Close()
	if !kept.Has(0) {
		t.Error("the sound bundles were deleted")
	}
}

func TestTheLastArchiveServesABatchThatCanBeReadAgain(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, slices.Repeat([]int{300}, logtest.WindowLength+2)...)
	archive := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{})
	pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, pruning.Prune())
	aside := filepath.Join(archive.Dir, "incoming", filepath.Base(archive.BatchFile(0)))
	archive.Damage(0, 100)
	logtest.Must(t, archive.Scrub(0, func(int) error { return nil }))
	follow(t, archive, mirror.Options{}, pruning.URL)
	logtest.Eventually(t, "the outline is back", func() bool { g, _ := archive.Gap(0); return !g.Outline })
	logtest.FlipBit(t, aside, 100)
	logtest.Eventually(t, "the entries are back", func() bool { _, open := archive.Gap(0); return !open })
}
