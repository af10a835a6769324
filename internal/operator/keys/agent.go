package keys

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

const (
	// agentPrefix begins the key file's line that names the agent's socket.
	agentPrefix = "Signs through the agent at "
	agentFormat = "ssh-mldsa-44"
	// agentTimeout bounds one call. While an agent hangs, its operator still says yes to entries that it will not sign.
	agentTimeout = 2 * time.Second
)

// An agentKey is a cosigning key that an ssh-agent holds. It connects for each
// call, so an agent that has restarted needs no care.
type agentKey struct {
	socket string
	public *mldsa44.PublicKey
}

// wireKey is an ML-DSA key as agents name it. Package ssh parses one only from Go 1.27 on.
type wireKey struct {
	Format string
	Key    []byte
}

func (a *agentKey) Public() crypto.PublicKey { return a.public }

func (a *agentKey) ssh() ssh.PublicKey {
	return &agent.Key{Format: agentFormat, Blob: ssh.Marshal(wireKey{agentFormat, a.public.Bytes()})}
}

func (a *agentKey) fingerprint() string { return ssh.FingerprintSHA256(a.ssh()) }

// Sign returns only a signature that verifies: to peers, a bad one is a lie.
func (a *agentKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) (signature []byte, err error) {
	err = callAgent(a.socket, func(c agent.Agent) error {
		signed, err := c.Sign(a.ssh(), message)
		if err != nil {
			if held, unlisted := listKeys(c, a.socket); unlisted == nil && !slices.Contains(fingerprints(held), a.fingerprint()) {
				return fmt.Errorf("it lacks key %s, and its ML-DSA-44 keys are %v", a.fingerprint(), fingerprints(held))
			}
			return err
		}
		if !mldsa44.Verify(a.public, message, nil, signed.Blob) {
			return fmt.Errorf("its signature does not verify under key %s", a.fingerprint())
		}
		signature = signed.Blob
		return nil
	})
	return signature, err
}

// check has the agent sign a message that means nothing.
func (a *agentKey) check() error {
	_, err := a.Sign(nil, []byte("lantern/v1 key check\n\x00"+rand.Text()), crypto.Hash(0))
	return err
}

// CheckAgent returns an error if the cosigning key is an agent's, and that does not sign with it.
func (k *Keys) CheckAgent() error {
	if k.agent == nil {
		return nil
	}
	return k.agent.check()
}

// Agent returns the socket of the agent that holds the cosigning key, or "" if the key file does.
func (k *Keys) Agent() string {
	if k.agent == nil {
		return ""
	}
	return k.agent.socket
}

// findAgentKey returns the agent's ML-DSA-44 key that has a fingerprint, or its only one if that is "".
func findAgentKey(socket, fingerprint string) (*agentKey, error) {
	var found *agentKey
	err := callAgent(socket, func(c agent.Agent) error {
		held, err := listKeys(c, socket)
		switch i := slices.Index(fingerprints(held), fingerprint); {
		case err != nil:
			return err
		case i >= 0:
			found = held[i]
		case len(held) == 0:
			return errors.New("it has no ML-DSA-44 key")
		case len(held) == 1 && fingerprint == "":
			found = held[0]
		default:
			return fmt.Errorf("its ML-DSA-44 keys are %v: give one of them to --agent-key", fingerprints(held))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return found, found.check()
}

func callAgent(socket string, call func(agent.Agent) error) error {
	deadline := time.Now().Add(agentTimeout)
	conn, err := net.DialTimeout("unix", socket, agentTimeout)
	if err == nil {
		defer conn.Close()
		if err = conn.SetDeadline(deadline); err == nil {
			err = call(agent.NewClient(conn))
		}
	}
	switch {
	case err == nil:
		return nil
	case time.Now().Before(deadline):
		return fmt.Errorf("the agent at %s: %w", socket, err)
	}
	return fmt.Errorf("the agent at %s: no answer within %v", socket, agentTimeout)
}

func listKeys(c agent.Agent, socket string) (held []*agentKey, _ error) {
	all, err := c.List()
	for _, listed := range all {
		var wire wireKey
		public := new(mldsa44.PublicKey)
		if listed.Format == agentFormat && ssh.Unmarshal(listed.Blob, &wire) == nil && public.UnmarshalBinary(wire.Key) == nil {
			held = append(held, &agentKey{socket, public})
		}
	}
	return held, err
}

func fingerprints(keys []*agentKey) (all []string) {
	for _, k := range keys {
		all = append(all, k.fingerprint())
	}
	return all
}

// parseAgentKey returns the key whose public part and whose agent a key file has.
func parseAgentKey(data, public []byte) (*agentKey, error) {
	a := &agentKey{public: new(mldsa44.PublicKey)}
	if err := a.public.UnmarshalBinary(public); err != nil {
		return nil, fmt.Errorf("its ML-DSA-44 public key is damaged: %w", err)
	}
	var sockets []string
	for line := range bytes.Lines(data) {
		if socket, ok := strings.CutPrefix(strings.TrimSpace(string(line)), agentPrefix); ok {
			sockets = append(sockets, strings.TrimSpace(socket))
		}
	}
	if len(sockets) != 1 || !strings.HasPrefix(sockets[0], "/") {
		return nil, fmt.Errorf("it has only the public part of its cosigning key, so it needs one line %q, with an absolute path", agentPrefix+"SOCKET")
	}
	a.socket = sockets[0]
	return a, nil
}
