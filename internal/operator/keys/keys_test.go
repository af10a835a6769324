package keys

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestKeyFile(t *testing.T) {
	path, k := filepath.Join(t.TempDir(), "operator.key"), Generate()
	if err := k.Save(path); err != nil {
		t.Fatal(err)
	}
	if Generate().Save(path) == nil {
		t.Error("a key file was replaced")
	}
	if got, err := Load(path); err != nil || got.cosignSeed != k.cosignSeed || got.peerSeed != k.peerSeed {
		t.Errorf("loaded other keys, or failed: %v", err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("with mode 0640: %v", err)
	}

	block, _ := pem.Decode(encode(peerPrefix, k.peerSeed))
	if std, err := x509.ParsePKCS8PrivateKey(block.Bytes); err != nil || !k.Peer.(ed25519.PrivateKey).Equal(std) {
		t.Errorf("crypto/x509 reads another peer key, or fails: %v", err)
	}
}

func FuzzParse(f *testing.F) {
	cosign, peer := encode(cosignPrefix, [seedSize]byte{1}), encode(peerPrefix, [seedSize]byte{2})
	for _, seed := range [][]byte{slices.Concat(cosign, peer), slices.Concat(peer, cosign, peer), peer} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := parse(data); err != nil {
			return
		}
		if _, err := parse(slices.Concat(data, []byte("\n"), peer)); err == nil {
			t.Fatal("accepted a file with two peer keys")
		}
	})
}
