package keys

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/lantern-trust/lantern/mtc"
)

// WithNewPeerKey returns keys that share only the cosigning key with k. They are bound
// to the same log.
func (k *Keys) WithNewPeerKey() *Keys {
	renewed := FromSeeds(k.cosignSeed, Generate().peerSeed)
	renewed.log = k.log
	renewed.useAgent(k.agent)
	return renewed
}

// WithNewCosignKey returns keys that share only the peer key with k.
func (k *Keys) WithNewCosignKey() *Keys { return FromSeeds(Generate().cosignSeed, k.peerSeed) }

// WithAgentKey returns k's peer key with a cosigning key of the agent at socket: the one that
// has the fingerprint, or its only one. If that is k's own, it is bound as k is.
// A break-in at the operator can then use that key but not copy it. It is not the default since the agent is
// one more service that must be up: use it in production (journal/decisions/a-key-in-an-agent.md).
func (k *Keys) WithAgentKey(socket, fingerprint string) (*Keys, error) {
	if strings.ContainsAny(socket, "\r\n") {
		return nil, fmt.Errorf("the agent's path %q has a line break", socket)
	}
	socket, err := filepath.Abs(socket)
	if err != nil {
		return nil, err
	}
	a, err := findAgentKey(socket, fingerprint)
	if err != nil {
		return nil, err
	}
	renewed := k.WithNewCosignKey()
	renewed.useAgent(a)
	if a.public.Equal(k.Cosign.Public()) {
		renewed.log, renewed.pledges = k.log, k.pledges
	}
	return renewed, nil
}

// SaveOnce is Save for keys from WithAgentKey. Only a key file knows which log its key signs for, and
// an agent would give the same key to a second file, which names none. So the folder registry
// has a note of each agent's key that has a file, and no such key gets another unless that is bound already.
func (k *Keys) SaveOnce(path, registry string) error {
	path, err := filepath.Abs(path)
	if err := errors.Join(err, os.MkdirAll(registry, 0o700)); err != nil {
		return err
	}
	note := filepath.Join(registry, strings.NewReplacer("SHA256:", "", "/", "_").Replace(k.agent.fingerprint()))
	f, err := os.OpenFile(note, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	switch {
	case errors.Is(err, fs.ErrExist) && len(k.log) == 2*mtc.HashSize:
		return k.Save(path)
	case errors.Is(err, fs.ErrExist):
		earlier, _ := os.ReadFile(note)
		return fmt.Errorf("the agent's key %s was already given to key file %.300s, and a key signs for one log only: "+
			"use that file, or make a new key in the agent; if the key has never signed, delete that file and %s", k.agent.fingerprint(), earlier, note)
	case err != nil:
		return err
	}
	_, err = f.WriteString(strconv.Quote(path))
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = k.Save(path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(note))
	}
	return nil
}
