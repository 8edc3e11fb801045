package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/durable"
)

// RegisterFile, in an authority's directory, has a line of JSON for each credential that it has issued. It holds no secret.
const RegisterFile = "issued.ndjson"

type registered struct {
	ID      string    `json:"id"`
	Name    string    `json:"name"`
	Role    Role      `json:"role"`
	Docs    []string  `json:"docs"`
	Groups  []string  `json:"groups,omitempty"`
	Issued  time.Time `json:"issued"`
	Expires time.Time `json:"expires"`
	After   time.Time `json:"after,omitzero"`
}

// register is for an authority that has a directory. No credential is handed out until its line is on disk.
func (a *Authority) register(c *claims) error {
	if a.dir == "" {
		return nil
	}
	line := registered{c.ID, c.Name, c.Role, c.Docs, c.Groups, time.UnixMilli(c.IssuedMS).UTC(), c.Expires.UTC(), c.After}
	return appendLine(filepath.Join(a.dir, RegisterFile), line)
}

func appendLine(path string, line any) error {
	encoded, err := json.Marshal(line)
	if err != nil {
		return err
	}
	return durable.AppendLines(path, append(encoded, '\n'), 0o600)
}

// readLines passes over a line that a crash cut short. A file that is absent has none.
func readLines[T any](path string, visit func(T)) error {
	lines, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for line := range bytes.Lines(lines) {
		var row T
		if json.Unmarshal(line, &row) == nil {
			visit(row)
		}
	}
	return err
}

// IssuedAfter returns the IDs of a name's credentials that the register in dir, if there is one, dates after some time,
// or that claim to follow a revocation no earlier than that.
func IssuedAfter(dir, name string, t time.Time) (ids []string, err error) {
	err = readLines(filepath.Join(dir, RegisterFile), func(r registered) {
		if strings.EqualFold(r.Name, name) && (r.Issued.After(t) || !r.After.Before(t.Truncate(time.Millisecond))) {
			ids = append(ids, r.ID)
		}
	})
	return ids, err
}

// revokedNamesFile, beside the register, has a line for each revocation of a name that the authority was told of.
const revokedNamesFile = "revoked-names.ndjson"

// NoteRevocation tells the authority in dir that a name was revoked. It fails if dir has no register.
func NoteRevocation(dir, name string, at time.Time) error {
	if _, err := os.Stat(filepath.Join(dir, RegisterFile)); err != nil {
		return err
	}
	return appendLine(filepath.Join(dir, revokedNamesFile), Revocation{Name: name, At: at.UTC()})
}

// NotedRevocation returns what was last noted for a name, or zero. That is the After for its next credential.
func NotedRevocation(dir, name string) (at time.Time, err error) {
	err = readLines(filepath.Join(dir, revokedNamesFile), func(r Revocation) {
		if strings.EqualFold(r.Name, name) {
			at = r.At
		}
	})
	return at, err
}
