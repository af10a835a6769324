package keys_test

import (
	"bytes"
	"crypto"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/keys"
)

// A fakeAgent serves cosigning keys, well or badly.
type fakeAgent struct {
	agent.Agent
	net.Listener
	socket string

	mu     sync.Mutex
	held   []*keys.Keys
	tamper func(signature []byte)
}

func startAgent(t testing.TB, held ...*keys.Keys) *fakeAgent {
	t.Chdir(t.TempDir())
	a := &fakeAgent{held: held, tamper: func([]byte) {}}
	a.socket, _ = filepath.Abs("s")
	var err error
	if a.Listener, err = net.Listen("unix", a.socket); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	go func() {
		for conn, err := a.Accept(); err == nil; conn, err = a.Accept() {
			go func() {
				defer conn.Close()
				_ = agent.ServeAgent(a, conn)
			}()
		}
	}()
	return a
}

func sshKey(k *keys.Keys) *agent.Key {
	return &agent.Key{Format: "ssh-mldsa-44", Blob: ssh.Marshal(struct{ Format, Key string }{"ssh-mldsa-44", string(k.Public().CosignKey.Bytes())})}
}

func (a *fakeAgent) change(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

func (a *fakeAgent) List() ([]*agent.Key, error) {
	all := []*agent.Key{{Format: "ssh-ed25519", Blob: ssh.Marshal(struct{ Format, Key string }{"ssh-ed25519", strings.Repeat("k", 32)})}}
	a.change(func() {
		for _, k := range a.held {
			all = append(all, sshKey(k))
		}
	})
	return all, nil
}

func (a *fakeAgent) Sign(key ssh.PublicKey, data []byte) (*ssh.Signature, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, k := range a.held {
		if bytes.Equal(sshKey(k).Blob, key.Marshal()) {
			signature, err := k.Cosign.Sign(nil, data, crypto.Hash(0))
			a.tamper(signature)
			return &ssh.Signature{Format: key.Type(), Blob: signature}, err
		}
	}
	return nil, errors.New("not found")
}

// give does what "lantern keygen --agent" does.
func (a *fakeAgent) give(peer *keys.Keys, fingerprint, path string) error {
	k, err := peer.WithAgentKey("s", fingerprint)
	if err != nil {
		return err
	}
	return k.SaveOnce(path, "registry")
}

func expectError(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Errorf("got %v, want an error with %q", err, phrase)
	}
}

func TestAMovedKeyLeavesItsFileAndKeepsItsLog(t *testing.T) {
	f := newKeyFile(t)
	k, a := f.load(), startAgent(t, policytest.Keys(1, 0))
	pledge := "Signs under no policy before " + f.second.Hash().String()
	err := errors.Join(dedicate(k, f.first, false), sign(k))
	old, _ := os.ReadFile(f.path)
	old = append(old, pledge+"\n"...)
	if err := errors.Join(err, os.WriteFile(f.path, old, 0o600), a.give(f.load(), "", "moved.key")); err != nil {
		t.Fatal(err)
	}
	f.path = "moved.key"
	data, _ := os.ReadFile(f.path)
	if bytes.Count(data, []byte("BEGIN PRIVATE KEY")) != 1 || !bytes.Contains(data, []byte(pledge)) {
		t.Errorf("the file is\n%s", data)
	}
	for _, saved := range [][]byte{data, append([]byte("\ufeff"), bytes.ReplaceAll(data, []byte("\n"), []byte(" \r\n"))...)} {
		if err := os.WriteFile(f.path, saved, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, moved := range []*keys.Keys{f.load(), f.load().WithNewPeerKey()} {
			signature, err := moved.Cosign.Sign(nil, []byte("head"), crypto.Hash(0))
			if err != nil || !mldsa44.Verify(k.Public().CosignKey, []byte("head"), nil, signature) || moved.Agent() != a.socket {
				t.Errorf("it does not sign through the agent: %v", err)
			}
			expectError(t, moved.Allows(f.second), "one log only")
		}
	}
	if k := f.load(); !k.Are(f.first.Operator(1)) || k.WithNewCosignKey().Agent() != "" {
		t.Error("the keys have changed, or a new cosigning key is the agent's")
	}

	line := []byte("Signs through the agent at " + a.socket + "\n")
	for phrase, saved := range map[string][]byte{
		"needs one line":        bytes.Replace(data, line, nil, 1),
		"with an absolute path": bytes.Replace(data, []byte(a.socket), []byte("s"), 1),
		"yet has the private":   append(old, line...),
	} {
		err := os.WriteFile(f.path, saved, 0o600)
		_, unloaded := keys.Load(f.path)
		expectError(t, errors.Join(err, unloaded), phrase)
	}
}

func TestAnAgentsKeySignsForOneLog(t *testing.T) {
	f, a := newKeyFile(t), startAgent(t, keys.Generate())
	expectError(t, a.give(keys.Generate(), "", f.path), "exists") // and that leaves the key free
	f.path = "first.key"
	if err := a.give(keys.Generate(), "", f.path); err != nil {
		t.Fatal(err)
	}
	k := f.load()
	if err := errors.Join(dedicate(k, f.second, false), k.CheckAgent(), f.load().Allows(f.first)); err != nil {
		t.Fatalf("a check has bound the key: %v", err)
	}
	if err := sign(k); err != nil {
		t.Fatal(err)
	}
	expectError(t, f.load().Allows(f.first), "one log only")
	expectError(t, a.give(keys.Generate(), "", "second.key"), "first.key")
	if _, err := os.Stat("second.key"); err == nil {
		t.Error("the key has a second file, which names no log")
	}
}

func TestKeygenSaysWhichKeysAnAgentHas(t *testing.T) {
	first, second := keys.Generate(), keys.Generate()
	a, fingerprint := startAgent(t), ssh.FingerprintSHA256(sshKey(second))
	expectError(t, a.give(first, "", "k"), "no ML-DSA-44 key")
	a.change(func() { a.held = []*keys.Keys{second} })
	expectError(t, a.give(first, "SHA256:other", "k"), fingerprint)
	a.change(func() { a.held = []*keys.Keys{first, second} })
	expectError(t, a.give(first, "", "k"), fingerprint)
	if k, err := first.WithAgentKey(a.socket, fingerprint); err != nil || !k.Public().CosignKey.Equal(second.Public().CosignKey) {
		t.Errorf("it took another key: %v", err)
	}
}

func TestAFaultyAgentGivesNoSignature(t *testing.T) {
	for phrase, fault := range map[string]func(a *fakeAgent, t *testing.T){
		"does not verify":     func(a *fakeAgent, _ *testing.T) { a.tamper = func(s []byte) { s[9]++ } },
		"lacks key SHA256:":   func(a *fakeAgent, _ *testing.T) { a.held = []*keys.Keys{keys.Generate()} },
		"no such file":        func(a *fakeAgent, _ *testing.T) { a.Close() },
		"no answer within 2s": func(a *fakeAgent, t *testing.T) { a.tamper = func([]byte) { <-t.Context().Done() } },
	} {
		t.Run(phrase, func(t *testing.T) {
			a := startAgent(t, keys.Generate())
			k, err := keys.Generate().WithAgentKey(a.socket, "")
			if err != nil {
				t.Fatal(err)
			}
			a.change(func() { fault(a, t) })
			signature, err := k.Cosign.Sign(nil, nil, crypto.Hash(0))
			if expectError(t, err, phrase); signature != nil {
				t.Error("it returned a signature")
			}
		})
	}
}

func BenchmarkSign(b *testing.B) {
	inFile := keys.Generate()
	inAgent, err := inFile.WithAgentKey(startAgent(b, inFile).socket, "")
	if err != nil {
		b.Fatal(err)
	}
	for name, k := range map[string]*keys.Keys{"file": inFile, "agent": inAgent} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if _, err := k.Cosign.Sign(nil, []byte{byte(i), byte(i >> 8)}, crypto.Hash(0)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
