package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/webhook"
)

func init() {
	var (
		following  following
		secretFile string
	)
	flags := addClientCommand(&cobra.Command{
		Use: "forward URL", Short: "Post each event to a URL, signed as a Standard Webhook, until it is taken", Args: cobra.ExactArgs(1),
		Example: `  echo "whsec_$(openssl rand -base64 32)" > hook.secret` + "\n  quillmesh forward https://dms.example.com/hook --secret-file hook.secret",
	}, 0, func(ctx context.Context, c *client.Client, args []string) error {
		secret, err := webhookSecret(secretFile)
		if err != nil {
			return err
		}
		sender, err := webhook.NewSender(ctx, args[0], secret, os.Stderr)
		if err != nil {
			return err
		}
		return following.follow(ctx, c, func(e client.DocEvent) error { return sender.Send(e.Kind, e) }, sender.Wait)
	}).Flags()
	following.addFlags(flags, "quillmesh-forward.cursor")
	flags.StringVar(&secretFile, "secret-file", "", "a `file` that holds the secret which the receiver also has (or put it in $QUILLMESH_WEBHOOK_SECRET)")
}

func webhookSecret(file string) (secret string, err error) {
	var saved []byte
	if file != "" {
		if saved, err = os.ReadFile(file); err != nil {
			return "", err
		}
	}
	if secret = strings.TrimSpace(cmp.Or(string(saved), os.Getenv("QUILLMESH_WEBHOOK_SECRET"))); secret == "" {
		return "", errors.New(`events are signed, so give a --secret-file: make one with  echo "whsec_$(openssl rand -base64 32)"`)
	}
	return secret, nil
}
