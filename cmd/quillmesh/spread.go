package main

import (
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"quillmesh.dev/quillmesh/client"
)

// addHereFlag is for a wall or a revocation. --here lets a site that is cut off enforce one by itself. It is off because the command
// then stops at the first node that answers, and the change may be on one disk; turn it on for a site that is waiting. See journal/decisions/settings.md.
func addHereFlag(flags *pflag.FlagSet, here *bool) {
	flags.BoolVar(here, "here", false, "apply it at the site of --url, even if that is cut off from the others")
}

// printSpread says which sites lack a wall or a revocation, and what can be done about that.
func printSpread(spread client.Spread) {
	waiting := strings.Join(spread.Waiting, " and ")
	switch {
	case !spread.Confirmed:
		fmt.Println("This site enforces it, but no second site has confirmed it. Unless you have done so, also run this command at another site, without --here.")
	case waiting != "":
		fmt.Printf("It has not reached %s. A site that is cut off goes on serving the text that it had, until it heals.\n"+
			"To apply it there now, run this command again with --here, and with a node of that site as the only --url.\n", waiting)
	}
}
