package auth

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// RegisterFile, in an authority's directory, has a line of JSON for each credential that it has issued. It holds no secret.
const RegisterFile = "issued.ndjson"

// register is for an authority that has a directory. No credential is handed out until its line is on disk.
func (a *Authority) register(c *claims) error {
	if a.dir == "" {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(a.dir, RegisterFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	line := struct {
		ID      string    `json:"id"`
		Name    string    `json:"name"`
		Role    Role      `json:"role"`
		Docs    []string  `json:"docs"`
		Groups  []string  `json:"groups,omitempty"`
		Issued  time.Time `json:"issued"`
		Expires time.Time `json:"expires"`
	}{c.ID, c.Name, c.Role, c.Docs, c.Groups, time.UnixMilli(c.IssuedMS).UTC(), c.Expires.UTC()}
	return errors.Join(json.NewEncoder(file).Encode(line), file.Sync(), file.Close())
}
