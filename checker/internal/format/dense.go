package format

import "math/bits"

// denseStart returns where a batch of format 3 starts, after a window of that size.
func denseStart(size uint64) uint64 { return size/256*256 + 256 }

// A cover has the hashes of the two subtrees that reach from the log's size before a batch to its end.
type cover struct {
	from        uint64
	left, right Hash
}

// subtrees returns the two of a batch in format 3.
func (b row) subtrees() (left, right Batch) {
	start, mid := b.from, b.End
	if b.End-b.from > 1 {
		k := bits.Len64(b.from^(b.End-1)) - 1
		j := bits.Len64(^b.from & (1<<k - 1))
		start, mid = b.from>>j<<j, (b.End-1)>>k<<k
	}
	return Batch{start, mid, b.left}, Batch{mid, b.End, b.right}
}

// SubtreeOf returns what the compact form of the entry at index leads to, in batch n.
func (w *Window) SubtreeOf(n, index uint64) Batch {
	if !w.Dense(n) {
		return w.row(n).Batch
	}
	left, right := w.row(n).subtrees()
	if index < left.End {
		return left
	}
	return right
}
