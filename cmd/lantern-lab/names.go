package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
)

// sitesCommand has cmd call run with the sites of a lab that is up.
func sitesCommand(cmd *cobra.Command, run func(sites.Remote, []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the `directory` that was given to lantern-lab up")
	require(cmd, "dir")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var manifest struct {
			Sites string `json:"sites"`
		}
		if err := judge.ReadJSON(filepath.Join(*dir, rig.ManifestName), &manifest); err != nil {
			return fmt.Errorf("no lab is up there: %w", err)
		}
		return run(sites.Remote{manifest.Sites}, args)
	}
	return cmd
}

func newPointCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "point --dir DIR NAME [ADDRESS]",
		Short: "Point a name, and all under it, at your own server",
		Long: `Send the operators' checks of any name, and of all names under it, to your own
server. The loopback ADDRESS stands for port 80. With neither it nor --tls, the
name is forgotten.`,
		Example: "  lantern-lab point --dir lab shop.test 127.0.0.1:8080 --lie-to 6,7",
		Args:    cobra.RangeArgs(1, 2),
	}
	var host sites.Host
	cmd.Flags().StringVar(&host.TLS, "tls", "", "the loopback `address` that stands for port 443")
	lieTo := cmd.Flags().IntSlice("lie-to", nil, "hide the server from these `operators`")
	return sitesCommand(cmd, func(remote sites.Remote, args []string) error {
		if host.Name = args[0]; len(args) == 2 {
			host.HTTP = args[1]
		}
		for _, operator := range *lieTo {
			if operator < 1 || operator > policy.MaxOperator {
				return fmt.Errorf("--lie-to: there is no operator %d", operator)
			}
			host.LieTo = host.LieTo.With(operator)
		}
		return remote.Point(host)
	})
}

func newDNSCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dns --dir DIR (add | remove) RECORD",
		Short: "Add or remove a DNS record",
		Long: `Add or remove a DNS record, written as in a zone file.

"present NAME VALUE" and "cleanup NAME VALUE" add and remove a TXT record. Those
are the arguments that lantern request gives to its DNS hook.`,
		Example: `  lantern-lab dns --dir lab add 'shop.test CAA 0 issue "` + sites.CAAIdentity + `"'`,
		Args:    cobra.MinimumNArgs(2),
	}
	return sitesCommand(cmd, func(remote sites.Remote, args []string) error {
		verb, line := args[0], strings.Join(args[1:], " ")
		if verb == "present" || verb == "cleanup" {
			if len(args) != 3 {
				return fmt.Errorf("%s takes a name and a value", verb)
			}
			line = fmt.Sprintf("%s TXT %q", args[1], args[2])
		}
		switch verb {
		case "add", "present":
			return remote.AddRecord(line)
		case "remove", "cleanup":
			return remote.RemoveRecord(line)
		}
		return fmt.Errorf("unknown verb %q; choose add, remove, present or cleanup", verb)
	})
}
