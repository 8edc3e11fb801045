package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

// secureTerminal runs commands as the administrator of a new cluster.
type secureTerminal struct {
	terminal
	labtest.Client
	flags []string
}

func newSecureTerminal(test *testing.T, dir string) secureTerminal {
	data := test.TempDir()
	c := labtest.StartWithClient(test, lab.Config{Dir: data, Secure: true, Delays: &lab.Delays{}})
	credential := filepath.Join(data, "credential")
	t := terminal{T: test, dir: dir}.at(c.Nodes[0])
	t.check(os.WriteFile(credential, []byte(c.Admin), 0o600))
	return secureTerminal{t, c, []string{"--ca", filepath.Join(data, "keys", auth.CAFile), "--credential-file", credential}}
}

func (t secureTerminal) says(want string, args ...string) {
	t.terminal.says(want, append(args, t.flags...)...)
}
func (t secureTerminal) refuses(why string, args ...string) {
	t.terminal.refuses(why, append(args, t.flags...)...)
}

func (t secureTerminal) client() *client.Client {
	c, err := client.New(client.Config{URLs: t.Nodes.URLs(), CA: t.CA, Credential: t.Admin})
	t.check(err)
	return c
}

func TestMattersAreImportedChangedAndRestored(test *testing.T) {
	test.Parallel()
	dir := test.TempDir()
	t := newSecureTerminal(test, dir)
	for _, folder := range []string{"Acme Ltd/Leases", "acme-ltd", "empty"} {
		t.check(os.MkdirAll(filepath.Join(dir, "old", folder), 0o700))
	}
	contract := string(prose.New(1).WordContract(prose.WordOptions{Size: 500}))
	for _, file := range []string{"Acme Ltd/Leases/Yard.docx", "acme-ltd/Will.docx", "stray.docx"} {
		t.write("old/"+file, contract)
	}
	t.refuses("in no matter's folder", "import", "z", "old", "--matters")
	t.check(os.Remove(filepath.Join(dir, "old", "stray.docx")))
	t.refuses("--matters", "import", "z", "old", "--restricted")
	t.says("1 imported", "import", "z", "old", "--matters", "--restricted")
	t.says("1 there already", "import", "z", "old", "--matters", "--restricted")
	acme := matterOfFolder("z", "Acme Ltd")
	t.says(`"title":"Acme Ltd"`, "matter", acme)

	t.write("letter.txt", "Privileged.")
	t.says("", "import", "letter", "letter.txt")
	t.refuses("no_such_matter", "refile", "letter", "nobody")
	t.says("", "refile", "letter", acme)
	t.says(acme, "refile", "letter")
	t.refuses("not on the team", "matter", acme, "--remove", "rot")
	t.says("", "matter", acme, "--client", "Acme", "--editor", "ann", "--suggester", "group:tax", "--remove", "Root", "--providers", "none")
	t.says(`"team":[{"name":"ann","role":"editor"},{"group":"tax","role":"suggester"}],"restricted":true,"providers":[]`, "matter", "--client", "Acme")
	t.says("", "backup", "firm.zip")

	restored := newSecureTerminal(test, dir)
	for range 2 {
		restored.says("Restored 3 documents", "restore", "firm.zip")
	}
	want, err := t.client().Matters(test.Context(), "")
	t.check(err)
	if got, err := restored.client().Matters(test.Context(), ""); len(want.Items) != 3 || !reflect.DeepEqual(got.Items, want.Items) {
		test.Errorf("the matters were %+v, and are restored as %+v, %v", want.Items, got.Items, err)
	}
	node, ann := restored.Nodes[1], restored.Issue(auth.Grant{Name: "ann", Role: auth.Editor, Docs: []string{"own"}})
	restored.Want(403, restored.Do(node, restored.Admin, "GET /v1/docs/letter", ""))
	if list := restored.Do(node, ann, "GET /v1/docs?fresh=true", "").Body; !strings.Contains(list, `"letter"`) || !strings.Contains(list, fmt.Sprintf(`"%s.leases.yard-`, acme)) {
		test.Errorf("the team's documents are %s", list)
	}
}
