//go:build !linux

package process

import "os/exec"

// Cores returns nothing, since only Linux lets a process choose its cores.
func Cores() []int { return nil }

func startBound(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

func measure(int) Usage { return Usage{} }
