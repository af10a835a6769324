package main

import (
	"crypto/rand"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// cut is the delay of a link that carries nothing.
const cut = time.Hour

func (w *world) fault(what string, p *process) {
	w.note(event{Kind: "fault", At: p.name, Op: p.op, Detail: what})
}

func (w *world) pause(p *process) (undo func()) {
	w.fault("pause", p)
	p.signal(syscall.SIGSTOP)
	return func() { w.fault("resume", p); p.signal(syscall.SIGCONT) }
}

func (w *world) crash(p *process) (undo func()) {
	w.fault("kill", p)
	p.kill()
	return func() { w.launch(p) }
}

// delay slows what an operator hears from some peers, and what it says to them. Peer 0 is its worker.
func (w *world) delay(p *process, in, out time.Duration, peers ...int) (undo func()) {
	set := func(in, out time.Duration) {
		w.fault("links: in "+in.String()+", out "+out.String(), p)
		for _, peer := range peers {
			w.delays[peer][p.op].Store(int64(in))
			w.delays[p.op][peer].Store(int64(out))
		}
	}
	set(in, out)
	return func() { set(0, 0) }
}

// An image is what `lantern-lab operator` had synced when its power went.
type image struct {
	Root    string
	Folders map[string]map[string]uint64 // inodes by name; 0 for a folder
	Files   map[uint64]struct {
		Pin         string // a hard link
		Size        int64
		Overwritten []struct {
			Offset int64
			Old    []byte
		}
	}
}

// powerCut strikes all at once, and takes back every name and byte that was not synced.
func (w *world) powerCut(ops ...*process) {
	for _, p := range ops {
		p.down.Store(true)
		p.tell(object{"PowerCut": true})
		w.fault("power cut", p)
	}
	for _, p := range ops {
		<-p.ended
		p.synced.restore(".")
	}
	for _, p := range ops {
		w.launch(p)
	}
}

func (m *image) restore(folder string) {
	for _, entry := range get(os.ReadDir(filepath.Join(m.Root, folder))) {
		if inode, synced := m.Folders[folder][entry.Name()]; !synced || inode != 0 || !entry.IsDir() {
			must(os.RemoveAll(filepath.Join(m.Root, folder, entry.Name())))
		}
	}
	for name, inode := range m.Folders[folder] {
		path, content := filepath.Join(m.Root, folder, name), m.Files[inode]
		if inode == 0 {
			must(os.MkdirAll(path, 0o700))
			m.restore(filepath.Join(folder, name))
			continue
		}
		if must(os.Link(content.Pin, path)); name == "accounts.db" {
			continue // Its library syncs it where the lab cannot see.
		}
		f := get(os.OpenFile(path, os.O_RDWR, 0))
		for _, o := range slices.Backward(content.Overwritten) {
			get(f.WriteAt(o.Old, o.Offset))
		}
		must(f.Truncate(content.Size))
		must(f.Close())
	}
}

// backUp copies the data of a stopped operator.
func (w *world) backUp(p *process) {
	must(exec.Command("cp", "-a", w.path(p.name, "data"), w.path(p.name, "old")).Run())
}

// spoil makes a part of a stopped operator's data "lost", "old" or "damaged".
func (w *world) spoil(p *process, part, how string) {
	w.fault(part+" "+how, p)
	path := w.path(p.name, "data", part)
	if how == "damaged" {
		damage(path)
		return
	}
	if must(os.RemoveAll(path)); how == "old" {
		must(exec.Command("cp", "-a", w.path(p.name, "old", part), path).Run())
	} else if part == "." {
		w.lantern("init -c %s/config.toml", p.name)
	}
}

// damage overwrites 16 bytes in the middle of each file.
func damage(root string) {
	must(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		bytes := get(os.ReadFile(path))
		copy(bytes[len(bytes)/2:], rand.Text()[:16])
		return os.WriteFile(path, bytes, 0o600)
	}))
}
