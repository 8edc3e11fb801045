package main

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
	"quillmesh.dev/quillmesh/internal/front/auth"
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
