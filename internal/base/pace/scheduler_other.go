//go:build !linux

package pace

// SlackenTimers does nothing, since only Linux has a timer slack.
func SlackenTimers() {}

// FitProcs does nothing, since its gain has been measured only on Linux.
func FitProcs() {}
