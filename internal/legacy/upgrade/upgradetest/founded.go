package upgradetest

import (
	"crypto/sha256"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

// Founded makes a data directory that of an operator which saw its log founded, and so starts with no peer.
func Founded(data string) error {
	var start wire.Writer
	for _, part := range [][]byte{pledge.Statement{Begun: true}.Marshal(), nil, nil, nil} {
		start.Bytes(part)
	}
	start.Hash(sha256.Sum256(start))
	return os.WriteFile(filepath.Join(datadir.Layout(data).WAL, "start"), start, 0o600)
}
