// Package objectstest starts a real S3 server for a test, on loopback.
package objectstest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// Keys open every Server.
var Keys = objects.Keys{Access: "test-access", Secret: "test-secret"}

// Environment gives a program those keys.
var Environment = []string{"QUILLMESH_BACKUP_ACCESS_KEY=" + Keys.Access, "QUILLMESH_BACKUP_SECRET_KEY=" + Keys.Secret}

// Server is SeaweedFS, with one empty bucket.
type Server struct {
	URL     string // of the bucket
	process *os.Process
}

// Pause freezes it. Its connections stay open.
func (s *Server) Pause()  { s.process.Signal(syscall.SIGSTOP) }
func (s *Server) Resume() { s.process.Signal(syscall.SIGCONT) }

// Start ends the server with the test.
func Start(t testing.TB) *Server {
	weed := labtest.Tool(t, "weed")
	for attempt := 1; ; attempt++ { // Another test may take one of the ports first.
		s, err := start(t, weed)
		if err == nil {
			return s
		} else if attempt == 3 {
			t.Fatal(err)
		}
	}
}

func start(t testing.TB, weed string) (*Server, error) {
	dir, err := os.MkdirTemp("", "weed") // A test's own folder has too long a name for a socket.
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	identities := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, Keys.Access, Keys.Secret)
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		return nil, err
	}
	args := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=100MiB", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-filer.localSocket=" + dir + "/filer.sock", "-s3.localSocket=" + dir + "/s3.sock",
	}
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports := claimPorts(t, len(flags))
	for i, flag := range flags {
		args = append(args, fmt.Sprintf("-%s=%d", flag, ports[i]))
	}
	command := exec.Command(weed, args...)
	command.Dir, command.Stdout, command.Stderr, command.Env = dir, log, log, []string{"HOME=" + dir, "TMPDIR=" + dir}
	if err := command.Start(); err != nil {
		return nil, err
	}
	running, ended := context.WithCancel(context.Background())
	go func() { command.Wait(); ended() }()
	t.Cleanup(func() { command.Process.Kill(); <-running.Done() })

	endpoint := fmt.Sprint("127.0.0.1:", ports[0])
	s := &Server{"http://" + endpoint + "/backups", command.Process}
	for deadline := time.Now().Add(2 * time.Minute); s.prepare(running, endpoint) != nil; time.Sleep(100 * time.Millisecond) {
		if running.Err() != nil || time.Now().After(deadline) {
			said, _ := os.ReadFile(log.Name())
			return nil, fmt.Errorf("SeaweedFS did not start: %v\n%s", s.prepare(running, endpoint), said[max(len(said)-2000, 0):])
		}
	}
	return s, nil
}

// prepare succeeds once the bucket takes an object.
func (s *Server) prepare(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(Keys.Access, Keys.Secret, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	if err := client.MakeBucket(ctx, "backups", minio.MakeBucketOptions{}); err != nil && !strings.HasPrefix(minio.ToErrorResponse(err).Code, "BucketAlready") {
		return err
	}
	bucket, err := objects.Open(s.URL, Keys)
	if err != nil {
		return err
	}
	if err := bucket.Put(ctx, "probe", make([]byte, 1<<16)); err != nil {
		return err
	}
	return bucket.Delete(ctx, "probe")
}
