package decision

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/revocation"
)

func TestADecisionListsAKeysNegatedPoint(t *testing.T) {
	spki, err := x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public())
	logtest.Must(t, err)
	path := filepath.Join(t.TempDir(), "key.pem")
	logtest.Must(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: spki}), 0o600))
	list, err := Draft{KeyFiles: []string{path}}.read(new(storedLog))
	logtest.Must(t, err)
	if len(list.Keys()) != 2 || !list.HasKey(sha256.Sum256(revocation.Negated(spki))) {
		t.Errorf("it lists %v", list.Keys())
	}
}
