package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func init() {
	addMatterCommand()
	addClientCommand(&cobra.Command{
		Use: "refile DOC [MATTER]", Short: "Say which matter a document is in, or move it into another", Args: cobra.RangeArgs(1, 2),
		Long: "Say which matter a document is in, or move it into another. It keeps its name, and its shares end.",
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 2 {
			return printWaiting(c.Refile(ctx, args[0], args[1]))
		}
		filing, _, err := c.Filing(ctx, args[0])
		return printWholeList(client.Page[client.Filing]{Items: []client.Filing{filing}}, err)
	})
}

// matterFlags are the changes that one command makes to a matter.
type matterFlags struct {
	set                      *pflag.FlagSet
	title, client, providers string
	restricted               bool
	members                  []client.TeamMember // one with no role leaves the team
}

var matterSettingFlags = []string{"title", "client", "providers", "restricted", "reader", "suggester", "editor", "remove"}

func addMatterCommand() {
	var f matterFlags
	command := &cobra.Command{
		Use: "matter [ID]", Short: "List the matters, show one, or create or change one", Args: cobra.MaximumNArgs(1),
		Long: `List the matters, show one, or create or change one. What is not given stays as it is.
A document named acme.lease is in the matter acme. A member is a sign-in name, or group:NAME.`,
		Example: `  quillmesh matter acme --title 'Sale of the yard' --client 'Acme Ltd' --editor ann --suggester drafter --reader group:tax --restricted
  quillmesh matter acme --remove ann --providers anthropic
  quillmesh matter --client 'Acme Ltd'`,
	}
	f.set = addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		changes := slices.DeleteFunc(slices.Clone(matterSettingFlags), func(name string) bool { return !f.set.Changed(name) })
		switch {
		case len(args) == 0 && slices.ContainsFunc(changes, func(name string) bool { return name != "client" }):
			return errors.New("give the matter's ID")
		case len(args) == 0:
			return printWholeList(c.Matters(ctx, f.client))
		}
		matter, etag, err := c.Matter(ctx, args[0])
		if len(changes) == 0 || etag == "" {
			return printWholeList(client.Page[client.Matter]{Items: []client.Matter{matter}}, err)
		}
		settings, err := f.applyTo(client.SettingsOf(matter))
		if err != nil {
			return err
		}
		return printWaiting(c.IfMatch(etag).SetMatter(ctx, args[0], settings))
	}).Flags()
	f.set.StringVar(&f.title, "title", "", "for people to read")
	f.set.StringVar(&f.client, "client", "", "whose matter it is; with no ID, list only that client's")
	f.set.StringVar(&f.providers, "providers", "", `where its model calls may go: names with commas between them, "any" or "none"`)
	// --restricted keeps everyone but the team out. Off because most matters are open to the firm; turn it on for one that is not.
	// See journal/decisions/matters.md.
	f.set.BoolVar(&f.restricted, "restricted", false, "keep out everyone but its team; --restricted=false opens it again")
	for _, role := range []string{"reader", "suggester", "editor"} {
		f.set.Func(role, "give a `member` this role; may be repeated", f.addMember(role))
	}
	f.set.Func("remove", "take a `member` off the team; may be repeated", f.addMember(""))
}

func (f *matterFlags) addMember(role string) func(string) error {
	return func(who string) error {
		member := client.TeamMember{Name: who, Role: role}
		if group, isGroup := strings.CutPrefix(who, "group:"); isGroup {
			member = client.TeamMember{Group: group, Role: role}
		}
		f.members = append(f.members, member)
		return nil
	}
}

func (f *matterFlags) applyTo(s client.MatterSettings) (client.MatterSettings, error) {
	if f.set.Changed("title") {
		s.Title = f.title
	}
	if f.set.Changed("client") {
		s.Client = f.client
	}
	if f.set.Changed("restricted") {
		s.Restricted = f.restricted
	}
	switch f.providers {
	case "":
	case "any":
		s.Providers = nil
	case "none":
		s.Providers = &[]string{}
	default:
		s.Providers = new(strings.Split(f.providers, ","))
	}
	for _, member := range f.members {
		others := without(s.Team, member)
		if member.Role != "" {
			others = append(others, member)
		} else if len(others) == len(s.Team) { // A slip would leave someone on it.
			return s, fmt.Errorf("%s is not on the team, so nothing was changed: check the spelling", member.Name+member.Group)
		}
		s.Team = others
	}
	return s, nil
}

// without gives a team that does not have a member, in any role.
func without(team []client.TeamMember, who client.TeamMember) []client.TeamMember {
	return slices.DeleteFunc(slices.Clone(team), func(m client.TeamMember) bool { return text.HaveOneLogin(m.Name, who.Name) && m.Group == who.Group })
}

func printWaiting(sites []string, err error) error {
	if len(sites) > 0 {
		fmt.Printf("It has not reached %s, which may serve the text that it had under the old rights until it hears. "+
			"To shut someone out there now, raise a wall with --here.\n", strings.Join(sites, " and "))
	}
	return err
}
