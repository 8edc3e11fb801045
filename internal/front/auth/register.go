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
}

// register is for an authority that has a directory. No credential is handed out until its line is on disk.
func (a *Authority) register(c *claims) error {
	if a.dir == "" {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(a.dir, RegisterFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	line := registered{c.ID, c.Name, c.Role, c.Docs, c.Groups, time.UnixMilli(c.IssuedMS).UTC(), c.Expires.UTC()}
	return errors.Join(json.NewEncoder(file).Encode(line), file.Sync(), file.Close())
}

// IssuedAfter returns the IDs of a name's credentials that the register in dir, if there is one, dates after some time.
func IssuedAfter(dir, name string, t time.Time) (ids []string, err error) {
	register, err := os.ReadFile(filepath.Join(dir, RegisterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(register) {
		var r registered // A line that a crash cut short was never handed out.
		if json.Unmarshal(line, &r) == nil && strings.EqualFold(r.Name, name) && r.Issued.After(t) {
			ids = append(ids, r.ID)
		}
	}
	return ids, err
}
