package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"filippo.io/age"
	"github.com/spf13/pflag"

	"quillmesh.dev/quillmesh/internal/node/backup"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/node/cluster"
)

// shippingFlags say where a node ships its changes. Each replaces the cluster file's setting.
type shippingFlags cluster.Backup

const (
	usualKeep = "30d"
	leastKeep = time.Minute
)

func (f *shippingFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.To, "backup-to", "", "ship every change to this `store`: a folder, or https://ENDPOINT/BUCKET/PREFIX with its keys in $QUILLMESH_BACKUP_ACCESS_KEY and $QUILLMESH_BACKUP_SECRET_KEY")
	flags.StringArrayVar(&f.Keys, "backup-key", nil, "encrypt what is shipped with age to this public `key` (age1...), or to those in this file; repeat it for several")
	flags.StringVar(&f.Keep, "backup-keep", "", "how far back a restore can go, as a `duration` (default "+usualKeep+")")
}

// resolve returns nil if no store is named.
func (f shippingFlags) resolve(file *cluster.Backup) (*backup.Config, error) {
	if file != nil {
		f.To, f.Keep = cmp.Or(f.To, file.To), cmp.Or(f.Keep, file.Keep)
		if len(f.Keys) == 0 {
			f.Keys = file.Keys
		}
	}
	switch {
	case f.To == "" && f.Keep == "" && len(f.Keys) == 0 && file == nil:
		return nil, nil
	case f.To == "" || len(f.Keys) == 0:
		return nil, errors.New(`backups need a store and a public key: give --backup-to and --backup-key, or "to" and "keys" under [backup] in the cluster file`)
	}
	var keep days
	if err := keep.Set(cmp.Or(f.Keep, usualKeep)); err != nil || time.Duration(keep) < leastKeep {
		return nil, fmt.Errorf("--backup-keep: give a duration of a minute or more, such as %s", usualKeep)
	}
	recipients, err := parseRecipients("--backup-key", f.Keys)
	if err != nil {
		return nil, err
	}
	if _, err := age.Encrypt(io.Discard, recipients...); err != nil { // as for keys of kinds that cannot be mixed
		return nil, fmt.Errorf("--backup-key: %w", err)
	}
	store, err := objects.Open(f.To, objects.KeysFromEnvironment())
	if err != nil {
		return nil, fmt.Errorf("--backup-to: %w", err)
	}
	return &backup.Config{Store: store, Recipients: recipients, Keep: time.Duration(keep)}, nil
}
