package archive

import (
	"errors"
	"os"
	"strconv"
	"strings"
)

// spareSuffix ends a second name that some releases gave to a flooded list, since the second
// release takes such a list for a damaged one, and deletes it.
const spareSuffix = ".spare"

// spareOf returns the batch whose spare has that name.
func spareOf(name string) (batch uint64, ok bool) {
	number, ok := strings.CutSuffix(name, spareSuffix)
	batch, err := strconv.ParseUint(number, 10, 64)
	return batch, ok && err == nil
}

// restoreSpare puts a sound list back, if its spare is all that is left of it.
func restoreSpare(dir string, batch uint64) error {
	path := pathOf(dir, batch)
	if err := os.Link(path+spareSuffix, path); errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	if errors.Is(checkFile(dir, batch), ErrDamaged) {
		return os.Remove(path) // as its operator meant to
	}
	return nil
}
