package simdisk

// rot is one byte that reads wrongly. It is not in the file, so no snapshot has it.
type rot struct {
	name   string
	offset int64
}

// Rot makes one byte of a file read wrongly, through crashes too, until the next
// Rot or Restore. An empty name mends the disk.
func (d *Disk) Rot(name string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rot.name, d.rot.offset = name, offset
}

// spoil changes b, which was read from a file at offset, if it has the byte.
func (r *rot) spoil(name string, b []byte, offset int64) {
	if at := r.offset - offset; name == r.name && at >= 0 && at < int64(len(b)) {
		b[at] ^= 1
	}
}
