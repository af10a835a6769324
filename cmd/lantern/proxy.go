package main

import (
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/proxy"
	"github.com/lantern-trust/lantern/policy"
)

func newProxyCommand() *cobra.Command {
	var c proxy.Config
	cmd := &cobra.Command{
		Use:   "proxy --policy FILE --listen ADDRESS --to URL SITES...",
		Short: "Serve HTTPS before a web server, with a certificate that each visitor accepts",
		Long: `Serve HTTPS in front of any web server. A visitor gets a Lantern certificate only if
it says that it can check that one, and otherwise the site's ordinary certificate.

SITES are directories that lantern request or install made, or folders of them. The
ordinary certificate and its key are in a file there such as ordinary.pem, or listed
in the site's renewal.toml:
  ordinary = ["/etc/ssl/example/fullchain.pem", "/etc/ssl/example/privkey.pem"]
Renewals, new sites and removed ones need no restart.

Each of SITES is also a web root, from which challenges are answered.

A web server on this machine is called from 192.0.0.8 or 100:0:0:1::8, so that it takes no
visitor for a local one. Run as root, the proxy adds that address to the loopback device.`,
		Example: `  lantern proxy --policy policy.toml --http :80 --to http://127.0.0.1:8080 /etc/lantern/sites
  lantern request --policy policy.toml --webroot /etc/lantern/sites --out /etc/lantern/sites/example.com example.com`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, logger := cmd.Flags(), logFlag(cmd)
	flags.StringVar(&c.Listen, "listen", ":443", "the `address` at which to serve HTTPS")
	flags.StringVar(&c.To, "to", "", "the `URL` of the web server, such as http://127.0.0.1:8080")
	flags.StringVar(&c.From, "from", "", "the IP `address` from which to call it (default: 192.0.0.8 or 100:0:0:1::8, if it is on this machine)")
	flags.StringVar(&c.HTTP, "http", "", "the `address`, such as :80, at which to answer challenges and redirect the rest to HTTPS (default: none)")
	flags.StringVar(&c.Admin, "admin", "", "the `address` at which to serve /metrics and /debug/pprof/, to anyone who can connect (default: none)")
	flags.BoolVar(&c.KeepLocalRedirects, "keep-local-redirects", false, "leave alone a redirect to the very address of --to, since your site means the visitor's own machine by it")
	require(cmd, "to")
	runWith(cmd, policyFlag(cmd), func(p *policy.Policy, sites []string) error {
		c.Policy, c.Sites = p, sites
		return proxy.Run(cmd.Context(), c, logger())
	})
	refuseEmpty(cmd)
	return cmd
}
