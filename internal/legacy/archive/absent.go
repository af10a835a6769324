package archive

import (
	"errors"
	"os"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Absent returns the batches of a window whose lists an archive's folder should have, and lacks. It
// leaves out the newest, which may be on its way.
func Absent(dir string, p *policy.Policy, w *window.Window) (batches []uint64) {
	for n := max(w.First(), w.Number-min(w.Number, uint64(Retention/p.Period))); n < min(w.Number, End(w)); n++ {
		if _, err := os.Stat(pathOf(dir, n)); errors.Is(err, os.ErrNotExist) {
			batches = append(batches, n)
		}
	}
	return batches
}
