//go:build !linux

package operator

func askForHugePages(uint64) {}
