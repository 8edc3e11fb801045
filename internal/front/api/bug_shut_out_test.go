package api

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
	"quillmesh.dev/quillmesh/internal/front/auth"
)

// The site that is cut off takes the edit at once, and nobody looks at its author's right when it is committed.
func TestBugEditThatWaitsInItsReplicaOutlivesARevocation(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "security-new-1", "was deleted after the revocation")
	const text = "The parties agree."
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	mallory, version := f.as("mallory", auth.Editor, "*"), f.write(near, "acme", text)
	f.insert(far, "acme", version, 0, ".")
	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	go f.once(far, mallory, "POST /v1/docs/acme/edits", editBy("mallory", version, 0, len(text), ""))
	f.revoke(near, "mallory")
	before := f.freshText(near, "acme")
	f.Heal()
	f.insert(far, "acme", version, 0, ".")
	if after := f.freshText(near, "acme"); strings.Contains(before, text) && !strings.Contains(after, text) {
		t.Errorf("the text was deleted after the revocation had been confirmed: %q", after)
	}
}

func TestBugRevocationByNameMissesAnUnusedCredentialFromAFastClock(t *testing.T) {
	t.Parallel()
	known.Bug(t, "security-new-2", "status 200, want 401")
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	leaver := f.fromFastClock(f.as("leaver", auth.Editor, "*"))
	f.revoke(f.Nodes[0], "leaver")
	time.Sleep(10 * time.Millisecond)
	f.definitely(f.Nodes[0], leaver, "GET /v1/me", "", 401)
}

func TestBugCredentialMadeAndRevokedDuringACutOverrides(t *testing.T) {
	t.Parallel()
	known.Bug(t, "security-new-3", "status 204, want 403")
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	v, k, n := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.write(n, "lease", "Draft.")
	f.Isolate(lab.Group{n}, lab.Reset)
	time.Sleep(time.Second)
	mallory := f.as("mallory", auth.Administrator, "*")
	f.revoke(v, "mallory")
	v.Kill()
	f.must(k.Wipe())
	f.must(k.Start())
	f.Heal()
	time.Sleep(4 * time.Second)
	f.definitely(n, mallory, "POST /v1/admin/override", `{"site":"varnholm"}`, 403)
}

// A site that is cut off must take a revocation from an administrator, and cannot know that this one is none any more.
func TestBugRevokedAdministratorRevokesOthersAtACutOffSite(t *testing.T) {
	t.Parallel()
	known.Bug(t, "security-new-4", "status 401, want 200")
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	mallory, ann := f.as("mallory", auth.Administrator, "*"), f.as("ann", auth.Editor, "*")
	f.Isolate(f.Site(lab.Northmoor), lab.Silent)
	f.revoke(near, "mallory")
	f.once(far, mallory, "POST /v1/admin/revocations", `{"name":"ann"}`)
	f.Heal()
	f.definitely(far, f.admin, "POST /v1/admin/revocations", `{"name":"nobody"}`, 200)
	f.definitely(near, f.admin, "GET /v1/admin/revocations?fresh=true", "", 200)
	time.Sleep(2 * time.Second)
	f.definitely(near, ann, "GET /v1/me", "", 200)
}

func TestBugAuditLogLosesAReadAtACutOffSiteWithItsDisk(t *testing.T) {
	t.Parallel()
	known.Bug(t, "known-38", "has no opening")
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	near, far := f.Nodes[0], f.Nodes[2]
	f.definitely(far, f.admin, "GET /v1/docs/acme?after="+f.write(near, "acme", secret), "", 200)
	f.Isolate(f.Site(lab.Northmoor), lab.Reset)
	f.definitely(far, f.as("mallory", auth.Reader, "*"), "GET /v1/docs/acme", "", 200)
	far.Kill()
	f.must(far.Wipe())
	f.must(far.Start())
	f.Heal()
	labtest.WaitReady(t, f.Nodes)
	if f.definitely(near, f.admin, "GET /v1/admin/audit?who=mallory&action=open", "", 200).body == "" {
		t.Error("mallory read the document, and the audit log has no opening")
	}
}
