//go:build !linux

package heap

// AskForHugePages does nothing but on Linux.
func AskForHugePages(uint64) {}
