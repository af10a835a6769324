package origins

import "testing"

func init() { segmentSize = 512 } // so that every story has several

// SetSegmentSize lasts until the test ends.
func SetSegmentSize(t testing.TB, size uint64) {
	was := segmentSize
	segmentSize = size
	t.Cleanup(func() { segmentSize = was })
}
