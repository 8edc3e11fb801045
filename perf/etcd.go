package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quillmesh.dev/quillmesh/internal/lab"
)

// leaderSite is Kestrel Bay: the best place for a leader, and the site that our own scenarios fail.
const leaderSite = 1

// An etcdCluster has one member a site, with etcd's default timers, behind the lab's links.
type etcdCluster [3]struct {
	proxy   net.Listener // where the other members think that it listens
	peerURL string
	process *exec.Cmd
	client  *clientv3.Client
}

func startEtcd(dir, cores string) (*etcdCluster, error) {
	c := &etcdCluster{}
	var members []string
	for i := range c {
		proxy, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return c, err
		}
		c[i].proxy, c[i].peerURL = proxy, "http://"+proxy.Addr().String()
		members = append(members, lab.Sites[i]+"="+c[i].peerURL)
	}
	for i := range c {
		if err := c.startMember(i, dir, cores, strings.Join(members, ",")); err != nil {
			return c, err
		}
	}
	return c, c.placeLeader()
}

func (c *etcdCluster) startMember(site int, dir, cores, members string) (err error) {
	// Just below the ports that labs claim.
	peer, client := fmt.Sprint("127.0.0.1:", 11990+site), fmt.Sprint("http://127.0.0.1:", 11995+site)
	m := &c[site]
	m.process = exec.Command("taskset", "-c", cores, "etcd", "--name", lab.Sites[site], "--pre-vote",
		"--data-dir", filepath.Join(dir, lab.Sites[site]), "--initial-cluster", members,
		"--listen-peer-urls", "http://"+peer, "--initial-advertise-peer-urls", m.peerURL,
		"--listen-client-urls", client, "--advertise-client-urls", client)
	go func() {
		for {
			conn, err := m.proxy.Accept()
			if err != nil {
				return
			}
			go func() { lab.Delay(conn.(*net.TCPConn), peer, c.delay(conn.(*net.TCPConn), site)) }()
		}
	}()
	if err = m.process.Start(); err == nil {
		m.client, err = clientv3.New(clientv3.Config{Endpoints: []string{client}, Logger: zap.NewNop()})
	}
	return err
}

// delay peeks at a connection's first request. A member has one address for all its peers, so only
// the headers tell which link this is. Raft's requests name their sender; health probes do not, and pass at once.
func (c *etcdCluster) delay(conn *net.TCPConn, to int) time.Duration {
	request, n := make([]byte, 4096), 0
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Read(func(fd uintptr) bool {
			n, _, err = syscall.Recvfrom(int(fd), request, syscall.MSG_PEEK)
			return !errors.Is(err, syscall.EAGAIN)
		})
	}
	for from := range c {
		if strings.Contains(string(request[:max(0, n)]), "X-Peerurls: "+c[from].peerURL+"\r") {
			return lab.Standard[from][to]
		}
	}
	return 0
}

func (c *etcdCluster) placeLeader() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for wanted := c[leaderSite].client; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		status, err := wanted.Status(ctx, wanted.Endpoints()[0])
		if err != nil || status.Leader == 0 {
			continue
		}
		if status.Leader == status.Header.MemberId {
			return nil
		}
		for _, m := range c {
			m.client.MoveLeader(ctx, status.Header.MemberId) // Only the leader obeys.
		}
	}
	return errors.New("etcd chose no leader")
}

func (c *etcdCluster) close() {
	for _, m := range c {
		if m.client != nil {
			m.client.Close()
			m.process.Process.Kill()
			m.process.Wait()
		}
		if m.proxy != nil {
			m.proxy.Close()
		}
	}
}

// runEtcd puts Peak's edits, one key each, and kills the leader half way.
func runEtcd(cores string) error {
	dir := filepath.Join(*workDir, "etcd")
	defer os.RemoveAll(dir)
	c, err := startEtcd(dir, cores)
	defer c.close()
	if err != nil {
		return err
	}
	const warm, killed, end = 5 * time.Second, 25 * time.Second, 40 * time.Second
	time.AfterFunc(killed, func() { c[leaderSite].process.Process.Kill() })
	puts := c.load(end, killed)
	// As in our own scenario, the failure's window takes in the edits that were in the air.
	const failing = killed - 300*time.Millisecond
	var errs []error
	for site, name := range lab.Sites {
		errs = append(errs, record("etcd", name, measurePuts(puts[site], warm, failing, floor(site, -1)), putFigures))
		if site != leaderSite {
			errs = append(errs, record("etcd-kill", name, measurePuts(puts[site], failing, end, floor(site, leaderSite)), putFigures))
		}
	}
	return errors.Join(errs...)
}

// floor is the round trip to the nearest site that is not away.
func floor(site, away int) time.Duration {
	nearest := time.Hour
	for other, delay := range lab.Standard[site] {
		if other != site && other != away {
			nearest = min(nearest, delay)
		}
	}
	return 2 * nearest
}
