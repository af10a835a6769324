//go:build !linux

package hook

import "os"

func kill(p *os.Process) error { return p.Kill() }
