package main

import (
	"fmt"
	"net/netip"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/log/mirror/daemon"
	"github.com/lantern-trust/lantern/policy"
)

func newMirrorCommand() *cobra.Command {
	var (
		c       daemon.Config
		proxies []string
	)
	cmd := &cobra.Command{
		Use:   "mirror --policy FILE --data DIR",
		Short: "Copy, verify and serve the log",
		Long: `Copy the log, newest batch first, check every byte against a signed window, and
serve it as the operators do. Sources need not be trusted, and may be other
mirrors. The mirror can be stopped at any time, and resumes where it was.

GET /v1/health answers 200 while the mirror is fresh and has every live batch.`,
		Example: `  lantern mirror --policy policy.toml --data /var/lib/lantern-mirror --listen :8080
  lantern mirror --policy policy.toml --data ./log --source https://mirror.example.net`,
		Args: cobra.NoArgs,
	}
	flags, logger := cmd.Flags(), logFlag(cmd)
	flags.StringVar(&c.Data, "data", "", "the `directory` for the log, made if missing")
	flags.StringVar(&c.Listen, "listen", "127.0.0.1:8080", "the `address` at which to serve the log")
	flags.StringSliceVar(&c.Sources, "source", nil, "the `URL` of an operator, mirror or export to copy from (default: the policy's operators)")
	flags.StringVar(&c.Admin, "admin", "", "the `address` at which to serve /metrics and /debug/pprof/, to anyone who can connect (default: none)")
	flags.StringVar(&c.TLSCert, "tls-cert", "", "serve HTTPS with the certificate chain in this PEM `file`")
	flags.StringVar(&c.TLSKey, "tls-key", "", "the PEM `file` with that certificate's key")
	flags.StringSliceVar(&proxies, "trusted-proxy", nil, "the address `prefix` of a reverse proxy, whose X-Forwarded-For tells readers apart")
	flags.Uint32Var(&c.MemoryMiB, "memory-mib", daemon.DefaultMemoryMiB, "the memory for readers' connections and answers; each connection takes 32 KiB, or 56 with TLS")
	flags.BoolVar(&c.NameIndex, "name-index", true, "keep an index of names for the status page, of 3 bytes a live entry")
	flags.Uint64Var(&c.Store.RetainBatches, "retain-batches", 0, "keep the entries of only this many batches, at least a window's worth (default: all)")
	flags.IntVar(&c.Limits.MiBPerSecond, "mib-per-second", 4096, "the most to send to readers; a quarter of it is for history")
	require(cmd, "data")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return runWith(cmd, policyFlag(cmd), func(p *policy.Policy, _ []string) error {
		c.Policy = p
		for _, text := range proxies {
			proxy, err := netip.ParsePrefix(text)
			if err != nil {
				return fmt.Errorf("--trusted-proxy %q: want a prefix such as 127.0.0.1/32 or 10.0.0.0/8", text)
			}
			c.TrustedProxies = append(c.TrustedProxies, proxy)
		}
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(c.MemoryLimit())
		}
		return daemon.Run(cmd.Context(), c, logger())
	})
}
