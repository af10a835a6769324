package nonce

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func resume(t *testing.T, path string) *Source {
	s, err := Resume(nil, path)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func fresh(t *testing.T) *Source { return resume(t, filepath.Join(t.TempDir(), "nonces")) }

func TestNonceSurvivesOnlyAnOrderlyRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, path := fresh(t), filepath.Join(t.TempDir(), "nonces")
		spent, kept := s.Issue(), s.Issue()
		s.Redeem(spent)
		if err := s.Save(nil, path); err != nil {
			t.Fatal(err)
		}
		backup, _ := os.ReadFile(path)
		if s = resume(t, path); s.Redeem(spent) || !s.Redeem(kept) {
			t.Error("a restart changed which nonces are good")
		}
		if resume(t, path).Redeem(kept) {
			t.Error("a crash made a spent nonce good again")
		}
		time.Sleep(time.Hour)
		for _, file := range [][]byte{backup, backup[:10], make([]byte, len(backup))} {
			_ = os.WriteFile(path, file, 0o600)
			if s = resume(t, path); s.Redeem(kept) || !s.Redeem(s.Issue()) {
				t.Errorf("an old or damaged file of %d bytes was used", len(file))
			}
		}
	})
}

func TestARestoredBackupTakesNoSpentNonce(t *testing.T) {
	s, dir, backup := fresh(t), t.TempDir(), t.TempDir()
	before := s.Issue()
	if err := s.Save(nil, filepath.Join(dir, "nonces")); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(backup, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	s = resume(t, filepath.Join(dir, "nonces"))
	after := s.Issue()
	if !s.Redeem(before) || !s.Redeem(after) {
		t.Fatal("a good nonce is refused")
	}
	if s = resume(t, filepath.Join(backup, "nonces")); s.Issue() == after || s.Redeem(after) || s.Redeem(before) {
		t.Error("a spent nonce is good again")
	}
}

func TestNonceIsGoodOnceAndOnlyWhereIssued(t *testing.T) {
	s, other := fresh(t), fresh(t)
	first, second := s.Issue(), s.Issue()
	other.Issue()
	if first == second || other.Redeem(first) || s.Redeem("") || s.Redeem(first+"=") {
		t.Error("a nonce is repeated, or one that was not issued is taken")
	}
	if !s.Redeem(second) || !s.Redeem(first) || s.Redeem(first) {
		t.Error("a nonce is not good exactly once")
	}
}

func TestOldNonceDoesNotComeBackWithItsBit(t *testing.T) {
	s := fresh(t)
	old := s.Issue()
	s.Next = span
	if young := s.Issue(); s.Redeem(old) || !s.Redeem(young) {
		t.Error("two nonces that share a bit are confused")
	}
}

// Two disks are mounted in turn at one place. The second has the very files that were saved, as a snapshot does.
func TestASnapshotOfTheDiskTakesNoSpentNonce(t *testing.T) {
	s, mount, snapshot := fresh(t), filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "disk")
	path, spent := filepath.Join(mount, "nonces"), s.Issue()
	if err := errors.Join(os.Mkdir(mount, 0o700), s.Save(nil, path), os.Rename(mount, snapshot), os.CopyFS(mount, os.DirFS(snapshot))); err != nil {
		t.Fatal(err)
	}
	if !resume(t, path).Redeem(spent) {
		t.Error("a good nonce is refused")
	}
	if err := errors.Join(os.RemoveAll(mount), os.Rename(snapshot, mount)); err != nil || resume(t, path).Redeem(spent) {
		t.Errorf("it is good again: %v", err)
	}
}

func TestABackupFromBeforeSealsTakesNoSpentNonce(t *testing.T) {
	s, path := fresh(t), filepath.Join(t.TempDir(), "nonces")
	s.lives = []life{{}}
	spent := s.Issue()
	if err := errors.Join(s.Save(nil, path), os.Remove(path+sealSuffix), os.Remove(tokenPath(path))); err != nil {
		t.Fatal(err)
	}
	if resume(t, path).Redeem(spent) {
		t.Error("a spent nonce is good again")
	}
}
