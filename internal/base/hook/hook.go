// Package hook runs an owner's own programs, which may leave a server running.
package hook

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

// Command is [exec.CommandContext], but on Linux the end of ctx also kills what the program has started and still has as children.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Cancel = func() error { return kill(cmd.Process) }
	return cmd
}

// Run is cmd.Run with both its outputs sent to out, or nowhere for nil. What a child writes more than
// a second after cmd has ended is discarded, and does the child no harm, even once this process has gone.
func Run(cmd *exec.Cmd, out io.Writer) error {
	r, w, err := os.Pipe()
	if err != nil {
		return err
	}
	defer r.Close()
	copied := make(chan error)
	go func() {
		_, err := io.Copy(cmp.Or(out, io.Discard), r)
		copied <- err
	}()
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = w, w, time.Second
	if err = cmd.Run(); errors.Is(err, exec.ErrWaitDelay) { // A child has its input.
		err = nil
	}
	_, _ = w.Close(), r.SetReadDeadline(time.Now().Add(time.Second))
	if <-copied == nil {
		return err
	}
	// A write to a pipe with no reader kills the writer. This reader ends with the last of them.
	drain := exec.Command("cat")
	drain.Stdin, drain.Dir = r, "/"
	if unstarted := drain.Start(); unstarted != nil {
		return errors.Join(err, unstarted)
	}
	return errors.Join(err, drain.Process.Release())
}
