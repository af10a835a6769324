package client_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// The hook's grandchild has a pipe open for as long as it lives.
func TestAStoppedHookLeavesNoChild(t *testing.T) {
	program := filepath.Join(t.TempDir(), "hook")
	logtest.Must(t, syscall.Mkfifo(program+".pipe", 0o600))
	logtest.Must(t, os.WriteFile(program, []byte("#!/bin/sh\necho | (sleep 60 >\"$0.pipe\"; true)\n"), 0o700))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- client.DNSHook{Program: program}.Present(ctx, challenge()) }()
	pipe, err := os.Open(program + ".pipe")
	logtest.Must(t, err)
	defer pipe.Close()
	if stop(); <-ended == nil {
		t.Error("it has succeeded")
	}
	logtest.Must(t, pipe.SetReadDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.ReadAll(pipe); err != nil {
		t.Errorf("its child runs on: %v", err)
	}
}
