package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
)

// A zip's matters are set before any of its text, so that none is ever open to an outsider. Only a member can write
// in a restricted matter, so whoever restores is on its team until the documents are in.

const (
	mattersFile   = "matters.ndjson"
	mattersAtOnce = 32
)

type matterRestorer struct {
	client  *client.Client
	self    string // empty without security
	matters map[string]client.Matter
	filings map[string][]string
}

// readMatters fails on any damage, since text must not be restored without its restriction.
func readMatters(ctx context.Context, c *client.Client, archive fs.FS) (*matterRestorer, error) {
	r := &matterRestorer{client: c, matters: map[string]client.Matter{}}
	var manifest struct {
		Matters int
		Filings map[string][]string
	}
	content, manifestErr := fs.ReadFile(archive, "manifest.json")
	if manifestErr == nil {
		manifestErr = json.Unmarshal(content, &manifest)
	}
	file, err := archive.Open(mattersFile)
	if errors.Is(err, fs.ErrNotExist) && manifest.Matters == 0 {
		return r, nil
	}
	if err == nil {
		defer file.Close()
		err = r.read(file)
	}
	if err = errors.Join(err, manifestErr); err != nil {
		return nil, fmt.Errorf("the zip's matters cannot be read, so nothing was restored: %w", err)
	}
	r.filings = manifest.Filings
	r.self, err = c.Name(ctx)
	return r, err
}

func (r *matterRestorer) read(file io.Reader) error {
	for lines := json.NewDecoder(file); ; {
		var m client.Matter
		if err := lines.Decode(&m); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		r.matters[m.ID] = m
	}
}

// whileRestoring gives a matter's settings for as long as its documents are being written.
func (r *matterRestorer) whileRestoring(m client.Matter) client.MatterSettings {
	s := client.SettingsOf(m)
	if self := (client.TeamMember{Name: r.self, Role: "editor"}); m.Restricted && r.self != "" {
		s.Team = append(without(s.Team, self), self)
	}
	return s
}

func (r *matterRestorer) begin(ctx context.Context) error { return r.setAll(ctx, r.whileRestoring) }

func (r *matterRestorer) finish(ctx context.Context) error { return r.setAll(ctx, client.SettingsOf) }

// setAll changes only the matters that do not exist, or that are as a restore of this zip leaves them. It goes on past one that fails.
func (r *matterRestorer) setAll(ctx context.Context, wanted func(client.Matter) client.MatterSettings) error {
	var work errgroup.Group
	ids := slices.Sorted(maps.Keys(r.matters))
	failures := make([]error, len(ids))
	work.SetLimit(mattersAtOnce)
	for i, id := range ids {
		m := r.matters[id]
		work.Go(func() error {
			found, etag, err := r.client.Matter(ctx, id)
			is := func(s client.MatterSettings) bool {
				return err == nil && reflect.DeepEqual(client.SettingsOf(found), s)
			}
			switch {
			case is(wanted(m)):
			case etag == client.NeverSet, is(client.SettingsOf(m)), is(r.whileRestoring(m)):
				_, err = r.client.IfMatch(etag).SetMatter(ctx, id, wanted(m))
			case err == nil:
				err = errors.New("the cluster has other settings for it: restore into a new cluster")
			}
			if err != nil {
				failures[i] = fmt.Errorf("the matter %s: %w", id, err)
			}
			return nil
		})
	}
	_ = work.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 1 {
		return fmt.Errorf("%w; and %d other matters failed too", failures[0], len(failures)-1)
	}
	return errors.Join(failures...)
}

// create files a document first, so that nobody outside its matter ever sees its name.
func (r *matterRestorer) create(ctx context.Context, doc string) error {
	matters := r.filings[doc]
	if len(matters) > 1 {
		if err := r.checkChosen(ctx, doc); err != nil {
			return err
		}
	}
	if len(matters) != 1 {
		_, err := r.client.Create(ctx, doc)
		return err
	}
	_, err := r.client.FileAhead(ctx, doc, matters[0])
	wasFiled := client.Code(err) == client.Changed
	if err != nil && !wasFiled {
		return err
	}
	if _, err = r.client.CreateIn(ctx, doc, matters[0]); err != nil || !wasFiled {
		return err
	}
	now, _, err := r.client.Filing(ctx, doc)
	if err == nil && now.Matter != matters[0] {
		return fmt.Errorf("the cluster has it in the matter %s, and the zip in %s: restore into a new cluster", now.Matter, matters[0])
	}
	return err
}

// checkChosen is for a document that was in several matters. A request can file it in only one, and either alone may let in more people than both did.
func (r *matterRestorer) checkChosen(ctx context.Context, doc string) error {
	_, etag, err := r.client.Filing(ctx, doc)
	if refusal, _ := errors.AsType[*client.Error](err); refusal != nil && refusal.Status == 404 || err == nil && etag == client.NeverSet {
		return fmt.Errorf(`refilings had raced, so it was in the matters %q: create it empty, choose with "quillmesh refile %s MATTER", and restore again`, r.filings[doc], doc)
	}
	return err
}
