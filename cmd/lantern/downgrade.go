package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

func newDowngradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "downgrade",
		Short: "Rewrite a stopped operator's data for an earlier release",
		Long: `Rewrite the ACME orders in the form that every release of format 2 reads, this one
included. Run it with the operator stopped, as the operator's user, before you
install the earlier release. If it is cut short, run it again.

It fails, and changes nothing, if that release would lose orders, outcomes or a notice.`,
		Example: "  sudo -u lantern lantern downgrade --config /etc/lantern/config.toml",
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	dropUnsent := cmd.Flags().Bool("drop-unsent", false, "go on though some finalized orders have no receipt yet; their clients must order again")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		c, err := config.Load(*path)
		if err != nil {
			return err
		}
		id, err := c.Identity()
		if err != nil {
			return err
		}
		if info, err := os.Stat(datadir.Layout(c.Data).ACME); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
			return fmt.Errorf("run this as the user who owns %s, or the operator could not read what it writes", c.Data)
		}
		dir, err := datadir.Open(c.Data, id.Policy, id.Number)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, dir.Close()) }()
		if flooded, err := archive.Flooded(filepath.Join(c.Data, archive.Folder)); err != nil {
			return err
		} else if len(flooded) > 0 {
			return fmt.Errorf("there is no way back while the outcomes of batches %v are kept: so many of their requests failed that some are left out, "+
				"and the earlier release would lose them all", flooded)
		}
		if notice := filepath.Join(c.Data, revoke.NoticeFile); !revoke.EarlierReleasesRead(notice) {
			return fmt.Errorf("the earlier release cannot read the notice of early renewal: once its certificates are revoked or have expired, delete %s", notice)
		}
		orders, err := runner.Downgrade(dir.ACME, *dropUnsent)
		if errors.Is(err, runner.ErrUnsent) {
			return fmt.Errorf("%w: start the operator until it has sent them, or give --drop-unsent", err)
		} else if err == nil {
			cmd.Printf("Rewrote %d ACME orders. Install the earlier release before the next start.\n", orders)
		}
		return err
	}
	return cmd
}
