package lab

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Node is one place in the cluster, and the process that holds it now, if any.
// Changes to its fields take effect at its next start.
type Node struct {
	Site, Name         string
	URL                string // where clients reach it
	Listen, PeerListen string
	Spare              string // one more free address, for a flag that needs one
	Data, Log          string // its disk, and the file that takes its output

	Binary      string
	Peers       []string // the values of --peer
	PoolLimit   int64
	PoolPeriod  time.Duration
	ClockOffset time.Duration
	Memory      memory.Size
	Insecure    bool
	Flags, Env  []string

	site int
	http *http.Client

	mu      sync.Mutex
	process *process
}

// A process is one run of a node.
type process struct {
	*os.Process
	done   chan struct{}
	err    error // set before done is closed
	asked  bool  // the lab told it to end
	paused bool
}

// State is what a node's process is doing.
type State string

const (
	Running State = "running"
	Paused  State = "paused"
	Down    State = "down"
	Crashed State = "crashed" // it ended without being told to
)

// stopLimit is how long a clean stop may take before it counts as a failure.
const stopLimit = 20 * time.Second

func (n *Node) String() string { return n.Site + "/" + n.Name }

// Args is the node's command line, without the program's name.
func (n *Node) Args() []string {
	args := []string{"serve", "--site", n.Site, "--node", n.Name, "--data", n.Data,
		"--listen", n.Listen, "--peer-listen", n.PeerListen,
		"--pool-limit", strconv.FormatInt(n.PoolLimit, 10), "--pool-period", n.PoolPeriod.String()}
	for _, peer := range n.Peers {
		args = append(args, "--peer", peer)
	}
	if n.ClockOffset != 0 {
		args = append(args, "--clock-offset="+n.ClockOffset.String())
	}
	if n.Memory != 0 {
		args = append(args, "--memory", strconv.FormatInt(int64(n.Memory), 10))
	}
	if n.Insecure {
		args = append(args, "--insecure")
	}
	return append(args, n.Flags...)
}

// Start starts the node unless it is running. It does not wait until it is ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.alive() {
		return nil
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.Binary, n.Args()...)
	cmd.Env = append(append(os.Environ(), "QUILLMESH_DISK_FAULTS="+n.diskFaults()), n.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := startChild(cmd); err != nil {
		return fmt.Errorf("starting %s: %w", n, err)
	}
	p := &process{Process: cmd.Process, done: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.done)
	}()
	n.process = p
	return nil
}

func (p *process) alive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// signal returns the process that got the signal, or nil if there is none.
func (n *Node) signal(sig syscall.Signal) *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.process
	if !p.alive() {
		return nil
	}
	p.asked = p.asked || sig == syscall.SIGKILL || sig == syscall.SIGTERM
	p.paused = sig == syscall.SIGSTOP
	p.Signal(sig) // This fails only if it has just ended.
	return p
}

// Kill ends the process at once, as a crash does, and waits until it is gone.
func (n *Node) Kill() {
	if p := n.signal(syscall.SIGKILL); p != nil {
		<-p.done
	}
}

// Stop asks for a clean stop, and reports one that fails or hangs.
func (n *Node) Stop() error {
	n.Resume()
	p := n.signal(syscall.SIGTERM)
	if p == nil {
		return nil
	}
	select {
	case <-p.done:
		if p.err != nil {
			return fmt.Errorf("stopping %s: %w\n%s", n, p.err, n.LogTail(20))
		}
		return nil
	case <-time.After(stopLimit):
		n.signal(syscall.SIGQUIT) // It then ends, with every goroutine's stack in its log.
		select {
		case <-p.done:
		case <-time.After(time.Second):
			n.Kill()
		}
		return fmt.Errorf("%s did not stop within %v\n%s", n, stopLimit, n.LogTail(20))
	}
}

// Pause freezes the process. Its connections stay open.
func (n *Node) Pause() {
	if p := n.signal(syscall.SIGSTOP); p != nil {
		waitFrozen(p.Pid)
	}
}

// Resume wakes a paused process.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Restart kills the node, if it runs, and starts it on the same disk.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// State says what the node's process is doing.
func (n *Node) State() State {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch p := n.process; {
	case p.alive() && p.paused:
		return Paused
	case p.alive():
		return Running
	case p == nil || p.asked:
		return Down
	}
	return Crashed
}

// PID is the ID of the node's process, or 0 if there is none.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.process.alive() {
		return 0
	}
	return n.process.Pid
}

// Ready asks the node once whether it has caught up, and may answer. To pass requests to another site is not enough.
func (n *Node) Ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/readyz?local=true", nil)
	if err != nil {
		return false
	}
	response, err := n.http.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// WaitReady waits until the node is ready. It gives up if the process ends.
func (n *Node) WaitReady(ctx context.Context) error {
	for !n.Ready(ctx) {
		if state := n.State(); state == Down || state == Crashed {
			return fmt.Errorf("%s is %s; its log ends:\n%s", n, state, n.LogTail(40))
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; its log ends:\n%s", n, ctx.Err(), n.LogTail(20))
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

// LogTail returns the last lines that the node wrote, over all its runs.
func (n *Node) LogTail(lines int) string {
	log, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
