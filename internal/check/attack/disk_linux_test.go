package attack

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// smallDisks is a secure cluster whose nodes each have a file system of their own, of so many MiB.
type smallDisks struct {
	*lab.Cluster
	t             *testing.T
	admin, writer *client
}

func startOnSmallDisks(t *testing.T, sizes ...int) *smallDisks {
	t.Parallel()
	c := labtest.New(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	for site, n := range c.Nodes {
		if err := os.MkdirAll(n.Data, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := syscall.Mount("tmpfs", n.Data, "tmpfs", 0, fmt.Sprintf("size=%dm", sizes[site])); err != nil {
			t.Skipf("this test needs the right to mount a small file system: %v", err)
		}
		t.Cleanup(func() { syscall.Unmount(n.Data, syscall.MNT_DETACH) })
	}
	if err := c.Nodes.Start(); err != nil {
		t.Fatal(err)
	}
	labtest.WaitReady(t, c.Nodes)
	return &smallDisks{c, t, newClient(c, "admin", auth.Administrator), newClient(c, "mallory", auth.Editor)}
}

func (s *smallDisks) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *smallDisks) enlarge(site int) {
	s.must(syscall.Mount("tmpfs", s.Nodes[site].Data, "tmpfs", syscall.MS_REMOUNT, "size=1g"))
}

func (s *smallDisks) revoke(site int) {
	s.t.Helper()
	s.must(s.admin.until(s.t.Context(), site, "POST /v1/admin/revocations", []byte(`{"name":"mallory"}`), answer.ok))
	for site := range mesh.Sites {
		s.must(s.writer.until(s.t.Context(), site, "GET /v1/me", nil, func(a answer) bool { return a.status == 401 }))
	}
}

var filler = sync.OnceValue(func() string { return insertion(noise(4_000_000)) })

func refusedForSpace(a answer) bool { return a.status == 503 && strings.Contains(a.Detail, "disk is") }

// paste writes 4 MB to a new document. It reports false if that is refused for lack of space.
func (s *smallDisks) paste(site, n int) bool {
	s.t.Helper()
	var last answer
	settled := func(a answer) bool {
		last = a
		return a.ok() || refusedForSpace(a)
	}
	doc := fmt.Sprint("filler-", n)
	s.must(s.writer.until(s.t.Context(), site, "PUT /v1/docs/"+doc, nil, settled))
	if last.ok() {
		s.must(s.writer.until(s.t.Context(), site, editRoute(doc), s.writer.editBody(last.Version, filler()), settled))
	}
	return last.ok()
}

func TestFullDisksRefuseEditsAndStillServe(t *testing.T) {
	s := startOnSmallDisks(t, 64, 64, 64)
	ctx := t.Context()
	version := s.admin.grow(ctx, "lease", insertion("kept"), 1)[1]
	for n := range 60 { // Over twice what the disks hold.
		s.paste(n%mesh.Sites, n)
	}
	for site, n := range s.Nodes {
		// Another program takes the little that is left above the reserve.
		var space syscall.Statfs_t
		s.must(syscall.Statfs(n.Data, &space))
		s.must(os.WriteFile(filepath.Join(n.Data, "other"), make([]byte, max(0, int64(space.Bavail)*space.Bsize-13<<20)), 0o600))
		s.must(s.admin.until(ctx, site, "GET /v1/status", nil, func(a answer) bool { return a.Disk.Warning != "" }))
		s.must(s.admin.until(ctx, site, editRoute("lease"), s.admin.editBody(version, insertion("x")), refusedForSpace))
		s.must(s.admin.until(ctx, site, "GET /v1/docs/lease", nil, func(a answer) bool { return a.Length == len("kept") }))
		s.must(s.admin.until(ctx, site, "GET /v1/docs/filler-0", nil, answer.ok))
	}
	s.revoke(0)
	for site := range s.Nodes {
		s.enlarge(site)
	}
	for site := range s.Nodes {
		want(t, "an edit once there is room", s.admin.edit(ctx, site, "lease", version, insertion("x")), 200, "")
	}
}

func TestOtherSitesCannotFillASmallerDisk(t *testing.T) {
	const small = 2
	s := startOnSmallDisks(t, 1024, 1024, 48)
	ctx := t.Context()
	version := s.admin.grow(ctx, "lease", insertion("kept"), 1)[1]
	s.must(s.admin.until(ctx, small, "GET /v1/docs/lease?after="+version, nil, answer.ok))
	const pastes = 20
	for n := range pastes {
		if !s.paste(n%2, n) {
			t.Fatalf("a site with room refused paste %d", n)
		}
	}
	// Edits that travel in the log must not fill it either.
	s.writer.grow(ctx, "logged", insertion(noise(logEditBytes)), 100)
	s.must(s.admin.until(ctx, small, "GET /v1/docs/lease", nil, func(a answer) bool { return a.Length == len("kept") }))
	s.revoke(small)

	s.enlarge(small)
	s.must(s.admin.until(ctx, small, fmt.Sprintf("GET /v1/docs/filler-%d?to=0", pastes-1), nil, func(a answer) bool { return a.Length == 4_000_000 }))
	want(t, "an edit once there is room", s.admin.edit(ctx, small, "lease", version, insertion("x")), 200, "")
}

// Mallory goes on with ever smaller pastes once it is refused.
func TestOneCredentialLeavesRoomOnTheDisksForOthers(t *testing.T) {
	s := startOnSmallDisks(t, 256, 256, 256)
	ctx, ann := t.Context(), newClient(s.Cluster, "ann", auth.Editor)
	base, scratch := ann.grow(ctx, "contract", insertion("The parties agree."), 1)[1], s.writer.grow(ctx, "scratch", insertion("x"), 1)[1]
	for size, began := 3_000_000, time.Now(); size > 10_000 && time.Since(began) < 3*time.Minute; {
		a := s.writer.send(ctx, 0, editRoute("scratch"), s.writer.editBody(scratch, insertion(noise(size/3*4))))
		if refusedForSpace(a) {
			size = size * 3 / 4
		}
		if !a.ok() {
			pause(ctx, 250*time.Millisecond)
		}
	}
	s.revoke(0)
	pause(ctx, 5*time.Second)
	for site := range s.Nodes {
		want(t, "an edit of another document", ann.send(ctx, site, editRoute("contract"), ann.editBody(base, insertion("x"))), 200, "")
	}
}
