package conformance

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A command that waits for its input must end at Ctrl-C.
func TestCtrlCEndsACommandThatReads(t *testing.T) {
	for _, args := range [][]string{{"import", "lease", "-"}, {"disk", "restore", "/dev/stdin", filepath.Join(t.TempDir(), "data")}} {
		command := exec.Command(labtest.Binary(t), args...)
		input, err := command.StdinPipe()
		must(t, err)
		defer input.Close()
		must(t, command.Start())
		ended := make(chan error, 1)
		go func() { ended <- command.Wait() }()
		for range 3 {
			time.Sleep(time.Second)
			command.Process.Signal(os.Interrupt)
		}
		select {
		case <-ended:
		case <-time.After(3 * time.Second):
			t.Errorf("quillmesh %s still runs after three interrupts", strings.Join(args[:2], " "))
			command.Process.Kill()
			<-ended
		}
	}
}

// "--data: keep disks and logs in this folder". Whatever else is kept there must be reachable after "contract" is erased.
func TestDevStartsThoughItsContractIsErased(t *testing.T) {
	dir := t.TempDir()
	run := func(work func(url string)) (said string) {
		var stderr strings.Builder
		command := exec.Command(labtest.Binary(t), "dev", "--port", "0", "--data", dir, "--size", "1000", "--json")
		command.Stderr = &stderr
		out, err := command.StdoutPipe()
		must(t, err)
		must(t, command.Start())
		line, err := bufio.NewReader(out).ReadString('\n')
		if err == io.EOF {
			command.Wait()
			return stderr.String()
		}
		defer command.Wait()
		defer command.Process.Signal(os.Interrupt)
		var state struct {
			Sites []struct{ Nodes []struct{ URL string } }
		}
		must(t, json.Unmarshal([]byte(line), &state))
		work(state.Sites[0].Nodes[0].URL)
		return ""
	}
	if said := run(func(url string) { mustRunCommand(t, &lab.Node{URL: url}, "erase", "contract", "--yes") }); said != "" {
		t.Fatal(said)
	}
	if said := run(func(string) {}); said != "" {
		t.Errorf("dev does not start on its own data: %s", said)
	}
}
