package observe

// Check reads every file in dir, and names those that are damaged. It may run
// beside a Writer.
func Check(dir string) error {
	_, err := search(dir, func(uint64) bool { return true }, "\x00") // No line has that.
	return err
}
