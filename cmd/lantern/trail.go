package main

import (
	"os"
	"os/user"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
)

// whoRuns names the person behind this command, by their own machine's word.
func whoRuns() string {
	if name := os.Getenv("SUDO_USER"); name != "" {
		return name
	}
	if u, err := user.Current(); err == nil {
		return u.Username
	}
	return "unknown"
}

// trailFlag gives --trail to a command that signs with a key file, and returns what must succeed before the signature is stored.
func trailFlag(cmd *cobra.Command, keyPath *string) func(trail.Event, ...any) error {
	path := cmd.Flags().String("trail", "", "the audit trail's `file` (default: that of the operator whose config.toml is beside the key, or else audit.jsonl there)")
	return func(e trail.Event, members ...any) error {
		t, beside := trail.Trail(*path), filepath.Dir(*keyPath)
		if t == "" {
			t = trail.In(beside)
			if c, err := config.Load(filepath.Join(beside, filepath.Base(config.DefaultPath))); err == nil && datadir.Exists(c.Data) == nil {
				t = trail.In(c.Data)
			}
		}
		if err := t.Add(e, append([]any{"user", whoRuns(), "key_file", *keyPath}, members...)...); err != nil {
			cmd.PrintErrln("Nothing was signed. --trail names another file for the audit trail.")
			return err
		}
		cmd.PrintErrf("Recorded in %s.\n", t)
		return nil
	}
}
