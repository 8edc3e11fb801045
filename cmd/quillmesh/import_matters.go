package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/client"
)

// A mattersImport makes a matter of each folder in a folder, and imports that folder's files into it.
type mattersImport struct {
	client         *client.Client
	nodes          *importNodes
	prefix, folder string
	restricted     bool
	timeout        time.Duration // as in a folderImport
}

var matterPrefixForm = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,19}$`)

// matterOfFolder adds a hash unless the ID spells the folder's name exactly, so that "Acme Ltd" and "acme-ltd" are two matters.
// It must never change, or a run that is resumed would import everything again.
func matterOfFolder(prefix, folder string) string {
	const longestWords = 32
	folder = norm.NFC.String(folder)
	words := strings.Trim(cutTo(asName(strings.ReplaceAll(withoutAccents(folder), ".", " ")), longestWords), "-_")
	if words != folder {
		words = strings.TrimPrefix(words+"-"+hashOf(folder)[:folderHashLength], "-")
	}
	return prefix + "-" + words
}

func (m *mattersImport) run(ctx context.Context) error {
	if !matterPrefixForm.MatchString(m.prefix) {
		return fmt.Errorf("%q cannot begin the matters' IDs: use up to 20 of a-z, 0-9, '_' and '-', with a letter or a digit first", m.prefix)
	}
	folders, err := m.folders()
	if err != nil {
		return err
	}
	// A matter's first and last files would leave the nodes idle, so several matters are under way at once.
	var workers errgroup.Group
	workers.SetLimit(max(m.nodes.parallel/8, 1))
	failures := make([]error, len(folders))
	for i, folder := range folders {
		id := matterOfFolder(m.prefix, folder)
		if err := m.create(ctx, id, folder); err != nil {
			failures[i] = fmt.Errorf("%q: %w\nRun the same command again to go on", folder, err)
			break
		}
		fmt.Fprintf(os.Stderr, "%q is the matter %s. That is %d of %d.\n", folder, id, i+1, len(folders))
		files := &folderImport{nodes: m.nodes, prefix: id, folder: filepath.Join(m.folder, folder), within: folder, timeout: m.timeout}
		workers.Go(func() error {
			if err := files.run(ctx); err != nil && !errors.Is(err, errNoFiles) {
				failures[i] = fmt.Errorf("%q: %w", folder, err)
			}
			return nil
		})
	}
	return errors.Join(workers.Wait(), errors.Join(failures...))
}

// folders refuses a file that lies beside them, since it would be in no matter.
func (m *mattersImport) folders() (folders []string, _ error) {
	entries, err := os.ReadDir(m.folder)
	for _, entry := range entries {
		if isHidden(entry.Name()) {
			continue
		}
		if info, err := os.Stat(filepath.Join(m.folder, entry.Name())); err != nil || !info.IsDir() {
			return nil, fmt.Errorf("%q is in no matter's folder, so nothing was imported: move it into one", entry.Name())
		}
		folders = append(folders, entry.Name())
	}
	if err == nil && len(folders) == 0 {
		err = fmt.Errorf("%s has no folders", m.folder)
	}
	return folders, err
}

// create leaves alone a matter that exists, since its team may have been set since an earlier run.
func (m *mattersImport) create(ctx context.Context, id, folder string) error {
	ctx, cancel := withTimeout(ctx, m.timeout)
	defer cancel()
	switch existing, _, err := m.client.Matter(ctx, id); {
	case err == nil && m.restricted && !existing.Restricted:
		return fmt.Errorf(`the matter %s exists, and is open: run "quillmesh matter %[1]s --restricted", or leave that flag out here`, id)
	case client.Code(err) != client.NoSuchMatter:
		return err
	}
	settings := client.MatterSettings{Title: acceptableName(norm.NFC.String(folder)), Restricted: m.restricted}
	name, err := m.client.Name(ctx)
	if err != nil {
		return err
	}
	if m.restricted && name != "" {
		settings.Team = []client.TeamMember{{Name: name, Role: "editor"}}
	}
	_, err = m.client.IfMatch(client.NeverSet).SetMatter(ctx, id, settings)
	return err
}
