//go:build !linux

package process

import (
	"os/exec"
	"time"
)

// Cores returns nothing, since only Linux lets a process choose its cores.
func Cores() []int { return nil }

func startBound(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

func measure(int) Usage { return Usage{} }

func cpuTime(int) (used time.Duration, ok bool) { return 0, false }

// WarmMemory does nothing here.
func WarmMemory(int) (release func()) { return func() {} }
