package observe

// noMember is in no line.
var noMember = []byte{0}

// Check reads every file in dir, and names those that are damaged. It may run
// beside a Writer.
func Check(dir string) error {
	_, err := search(dir, func(uint64) bool { return true }, string(noMember))
	return err
}
