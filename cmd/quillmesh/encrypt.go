package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/durable"
	"quillmesh.dev/quillmesh/internal/textfile"
)

// backupFile saves a backup, encrypted as it arrives, so that no plain copy touches the disk.
type backupFile struct{ recipients []string }

func (b *backupFile) addFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&b.recipients, "encrypt-to", nil,
		"encrypt with age to this public `key` (age1...), or to those in this file; repeat it for several")
}

// parseRecipients takes what was given to a flag: public keys, and files of them.
func parseRecipients(flag string, values []string) (all []age.Recipient, err error) {
	for _, given := range values {
		keys := []byte(given)
		if !strings.HasPrefix(given, "age1") {
			keys, err = textfile.Read(given)
		}
		if err != nil { // It is not repeated, since it may be a secret key given by mistake.
			return nil, errors.New(flag + " takes a public key that begins with age1, or a readable file of those: make one with age-keygen")
		}
		//lint:ignore SA1019 The age-keygen of many distributions makes only keys that are not post-quantum, and those are better than none.
		recipients, err := age.ParseRecipients(strings.NewReader(string(keys)))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		all = append(all, recipients...)
	}
	return all, nil
}

type download func(context.Context, io.Writer) error

func (b *backupFile) save(ctx context.Context, file string, fetch download) error {
	recipients, err := parseRecipients("--encrypt-to", b.recipients)
	found, statErr := os.Stat(file)
	switch {
	case err != nil:
		return err
	case file == "-" || statErr == nil && !found.Mode().IsRegular():
		return fmt.Errorf("a backup cannot go to %s, or to any pipe or device, since one that breaks off is begun again: give a file's name", file)
	case len(recipients) > 0:
		return saveWhole(ctx, file, encrypted(fetch, recipients))
	case filepath.Ext(file) == ".age":
		return errors.New("that name says that the backup is encrypted: give a public key with --encrypt-to")
	}
	fmt.Fprintln(os.Stderr, "Warning: this backup is not encrypted. Give a public key with --encrypt-to.")
	return saveWhole(ctx, file, fetch)
}

func encrypted(fetch download, recipients []age.Recipient) download {
	return func(ctx context.Context, to io.Writer) error {
		plain, err := age.Encrypt(to, recipients...)
		if err != nil {
			return err
		}
		if err := fetch(ctx, plain); err != nil {
			return err
		}
		return plain.Close()
	}
}

// saveWhole leaves either a whole archive or the file that was there before.
func saveWhole(ctx context.Context, file string, fetch download) error {
	partial, err := os.CreateTemp(filepath.Dir(file), ".quillmesh-backup-")
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if err := errors.Join(fetch(ctx, partial), partial.Sync(), partial.Close()); err != nil {
		return err
	}
	if err := os.Rename(partial.Name(), file); err != nil {
		return err
	}
	durable.SyncFolder(filepath.Dir(file))
	return nil
}

// backupKey reads a backup that may be encrypted.
type backupKey struct{ file string }

func (k *backupKey) addFlag(command *cobra.Command) {
	command.Flags().StringVar(&k.file, "identity", "", "the `file` with the secret key of an encrypted backup, as age-keygen wrote it")
}

const ageHeader = "age-encryption.org/"

// open decrypts as the backup is read. Given a key, it refuses a backup that is not encrypted.
func (k *backupKey) open(backup *os.File) (*io.SectionReader, error) {
	info, err := backup.Stat()
	if err != nil {
		return nil, err
	}
	if k.file == "" {
		start := make([]byte, len(ageHeader))
		n, _ := backup.ReadAt(start, 0) // Whatever reads it next reports a file that is short or unreadable.
		if string(start[:n]) == ageHeader {
			return nil, fmt.Errorf("%s is encrypted: give the file with its secret key as --identity", backup.Name())
		}
		return io.NewSectionReader(backup, 0, info.Size()), nil
	}
	identities, err := k.identities()
	if err != nil {
		return nil, err
	}
	plain, size, err := age.DecryptReaderAt(backup, info.Size(), identities...)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be decrypted with %s: %w", backup.Name(), k.file, err)
	}
	return io.NewSectionReader(plain, 0, size), nil
}

func (k *backupKey) identities() ([]age.Identity, error) {
	keys, err := textfile.Read(k.file)
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(strings.NewReader(string(keys)))
	if err != nil {
		return nil, fmt.Errorf("--identity %s: %w", k.file, err)
	}
	return identities, nil
}
