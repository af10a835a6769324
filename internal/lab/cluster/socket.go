package cluster

import (
	"net"
	"os"
	"os/exec"
	"slices"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// The lab plays the part of deploy/lantern.socket for an operator that a listed event restarts:
// it keeps the public port open from one life to the next. Any other end closes the port.

// lendSocket has cmd inherit the node's public socket, if the lab keeps that. The caller has n.mu.
func (n *Node) lendSocket(cmd *exec.Cmd) (*exec.Cmd, error) {
	o := &n.cluster.options
	if !o.KeepSockets || n.Worker > 0 || n.Number == 0 || !slices.ContainsFunc(o.Events, func(e scenario.Event) bool {
		return e.Action == scenario.Restart && len(e.Workers) == 0 && mayStrike(e, n.Number)
	}) {
		return cmd, nil
	}
	if n.socket == nil {
		listener, err := net.Listen("tcp", n.at.public.listen)
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		if n.socket, err = listener.(*net.TCPListener).File(); err != nil {
			return nil, err
		}
	}
	cmd = exec.Command("sh", append([]string{"-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh"}, cmd.Args...)...)
	cmd.ExtraFiles = []*os.File{n.socket}
	return cmd, nil
}

// dropSocket leaves the socket to the node's process, so that it closes when that ends.
func (n *Node) dropSocket() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.socket != nil {
		_ = n.socket.Close() // Nothing was written to it.
		n.socket = nil
	}
}
