package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

func newKeygenCommand() *cobra.Command {
	var (
		name, url, peerAddress, cosignerID, dir string
		acmeURL, keepCosign, keepPeer           string
		agent, agentKey                         string
		number                                  int
	)
	cmd := &cobra.Command{
		Use:   "keygen",
		Short: "Make an operator's keys",
		Long: `Make an operator's keys, and write two files:

  operator.key   the private keys, which never leave this operator
  operator.toml  the public part, for "lantern policy" or "lantern amend draft"

An existing key file is never replaced. If it is gone, the same operator's
public file is.

With --agent, the cosigning key is an ML-DSA-44 key that an ssh-agent holds,
and operator.key has only its public part and the agent's socket.`,
		Example: `  lantern keygen --name "Example Trust" --number 3 \
    --url https://ca.example.org --peer-address ca.example.org:7000 --out /etc/lantern`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if agentKey != "" && agent == "" {
				return errors.New("--agent-key needs --agent")
			}
			k, err := makeKeys(keepCosign, keepPeer, agent, agentKey)
			if err != nil {
				return err
			}
			o := k.Public()
			o.Number, o.Name, o.CosignerID = number, name, cosignerID
			o.URL, o.ACMEURL, o.PeerAddress = strings.TrimRight(url, "/"), strings.TrimRight(acmeURL, "/"), peerAddress
			if err := o.Check(); err != nil {
				return err
			}
			if err := os.MkdirAll(dir, 0o755); err != nil {
				return err
			}
			private, public := filepath.Join(dir, "operator.key"), filepath.Join(dir, "operator.toml")
			if _, err := os.Lstat(public); err == nil {
				if old, err := userfile.Load(public, policy.ParseOperator); err != nil || old.Number != number {
					return fmt.Errorf("%s exists, and is not operator %d's: choose another --out, or move it away", public, number)
				}
			}
			if err := saveKeys(k, private, agent != ""); err != nil {
				return err
			}
			if err := os.WriteFile(public, o.Marshal(), 0o644); err != nil {
				return err
			}
			cmd.Printf("Wrote %s (keep it secret) and %s (send it to the other operators).\n", private, public)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&name, "name", "", "the operator's name")
	flags.IntVar(&number, "number", 0, "the operator's number, 1 to 63, as agreed with the others")
	flags.StringVar(&url, "url", "", "where the operator will serve the public API and the log")
	flags.StringVar(&peerAddress, "peer-address", "", "the `host:port` at which other operators will reach it")
	flags.StringVar(&cosignerID, "cosigner-id", "", "the operator's ID in checkpoints (default: one derived from the CA's ID)")
	flags.StringVar(&acmeURL, "acme-url", "", "where it will serve ACME (default: at --url)")
	flags.StringVar(&keepCosign, "keep-cosign-key", "", "rotate only the peer key: take the cosigning key from this key `file`")
	flags.StringVar(&keepPeer, "keep-peer-key", "", "rotate only the cosigning key: take the peer key from this key `file`")
	flags.StringVar(&agent, "agent", "", "take the cosigning key from the ssh-agent at this `socket`")
	flags.StringVar(&agentKey, "agent-key", "", "the key's `fingerprint` (SHA256:...), if the agent has several")
	cmd.MarkFlagsMutuallyExclusive("keep-cosign-key", "keep-peer-key")
	cmd.MarkFlagsMutuallyExclusive("keep-cosign-key", "agent")
	flags.StringVar(&dir, "out", ".", "the `directory` to write to")
	require(cmd, "name", "number", "url", "peer-address")
	return cmd
}

// makeKeys returns new keys, but for those that are to come from either file or the agent.
func makeKeys(keepCosign, keepPeer, agent, agentKey string) (k *keys.Keys, err error) {
	k = keys.Generate()
	if old := cmp.Or(keepCosign, keepPeer); old != "" {
		if k, err = keys.Load(old); err != nil {
			return nil, err
		}
	}
	switch {
	case agent != "":
		return k.WithAgentKey(agent, agentKey)
	case keepCosign != "":
		return k.WithNewPeerKey(), nil
	}
	return k.WithNewCosignKey(), nil
}

func saveKeys(k *keys.Keys, path string, fromAgent bool) error {
	if !fromAgent {
		return k.Save(path)
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		return fmt.Errorf("no place to note that the agent's key is in use: %w", err)
	}
	return k.SaveOnce(path, filepath.Join(dir, "lantern", "agent-keys"))
}
