package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestRevokeFindsInTheRegisterWhatAFastClockDatedLater(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true})
	t.write(auth.CAFile, string(cluster.CA))
	t = t.at(cluster.Nodes[0]).with("QUILLMESH_CA=" + filepath.Join(t.dir, auth.CAFile))

	// The other name stands in for a date that puts the credential beyond its own name's revocation.
	token, id, err := cluster.Authority.Issue(auth.Grant{Name: "unused", Role: auth.Reader, Docs: []string{"*"}}, time.Now().Add(time.Hour))
	t.check(err)
	t.write(auth.RegisterFile, fmt.Sprintf(`{"id":%q,"name":"Leaver","issued":%q}`+"\n", id, time.Now().Add(time.Hour).Format(time.RFC3339)))
	t.with("QUILLMESH_CREDENTIAL="+cluster.Credential("root", auth.Administrator)).says("Revoked", "revoke", "--name", "leaver")
	t.with("QUILLMESH_CREDENTIAL="+token).refuses("revoked", "list")
}

func TestARevokedNameIsGivenANewCredential(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true})
	keys := filepath.Join(filepath.Dir(cluster.Nodes[0].Data), "keys")
	t.write(auth.CAFile, string(cluster.CA))
	t = t.at(cluster.Nodes[0]).with("QUILLMESH_CA=" + filepath.Join(t.dir, auth.CAFile))
	admin := t.with("QUILLMESH_CREDENTIAL=" + cluster.Credential("root", auth.Administrator))
	ann := func(flags ...string) terminal {
		out, err := t.try(append([]string{"credential", "ann", "--keys", keys, "--docs", "*"}, flags...)...)
		t.check(err)
		return t.with("QUILLMESH_CREDENTIAL=" + regexp.MustCompile(`eyJ\S+`).FindString(out))
	}

	out, err := admin.try("revoke", "--name", "ann")
	t.check(err)
	_, after, _ := strings.Cut(out, "--after ")
	ann().refuses("--after "+strings.TrimSpace(after), "list")
	ann("--after", strings.TrimSpace(after)).says("", "list")
	ann().says("", "list")

	admin.says("Revoked", "revoke", "--name", "Ann", "--ca", filepath.Join(keys, auth.CAFile))
	ann().says("", "list")

	// A slip of an hour makes a credential follow revocations that are yet to come.
	unused := ann("--after", time.Now().Add(time.Hour).Format(time.RFC3339))
	admin.says("Revoked", "revoke", "--name", "ann", "--ca", filepath.Join(keys, auth.CAFile))
	unused.refuses("revoked", "list")
}

func TestAWallAndARevocationNameASiteThatIsCutOffAndCanBeAppliedThere(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true})
	t.write(auth.CAFile, string(cluster.CA))
	t = t.with("QUILLMESH_CA=" + filepath.Join(t.dir, auth.CAFile))
	admin := t.with("QUILLMESH_CREDENTIAL=" + cluster.Credential("root", auth.Administrator))
	near, far := cluster.Nodes[0], cluster.Nodes[2]
	t.write("lease.txt", "The rent is due.")
	admin.at(near).says("", "import", "lease", "lease.txt")
	changes := map[string][]string{"ann": {"wall", "w", "--docs", "lease", "--name", "ann"}, "bob": {"revoke", "--name", "bob"}}
	readers := map[string]terminal{}
	for name := range changes {
		readers[name] = t.at(far).with("QUILLMESH_CREDENTIAL=" + cluster.Credential(name, auth.Reader))
		readers[name].eventually("rent", "read", "lease")
	}

	t.write(auth.RegisterFile, "")
	cluster.Isolate(lab.Group{far}, lab.Reset)
	for name, change := range changes {
		admin.at(near).says("It has not reached "+far.Site, change...)
		confirmed, _ := auth.NotedRevocation(t.dir, name)
		admin.at(far).says("This site enforces it", append(change, "--here")...)
		if noted, _ := auth.NotedRevocation(t.dir, name); !noted.Equal(confirmed) {
			t.Errorf("the next credential of %s would follow a revocation that is to be withdrawn", name)
		}
		if out, err := readers[name].try("read", "lease"); err == nil {
			t.Errorf("%s still reads %q at the site that is cut off", name, out)
		}
	}
}
