package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"quillmesh.dev/quillmesh/client"
)

// warnOfUnmatched names those of a wall's documents and prefixes that match nothing, since a slip there keeps nobody out.
// The wall stands all the same: it may be for documents that are yet to come.
func warnOfUnmatched(ctx context.Context, c *client.Client, patterns []string) {
	for _, pattern := range patterns {
		start, isPrefix := strings.CutSuffix(pattern, "*")
		names, _, err := c.List(ctx, justBefore(start), 1)
		if err != nil {
			fmt.Fprintf(os.Stderr, "Warning: the wall stands, but its documents could not be looked up: %v\n", err)
			return
		}
		switch begins := len(names) > 0 && strings.HasPrefix(names[0], start); {
		case !begins:
			fmt.Fprintf(os.Stderr, "Warning: no document that you can see matches %q. Check the spelling.\n", pattern)
		case !isPrefix && names[0] != start:
			fmt.Fprintf(os.Stderr, "Warning: no document that you can see matches %q. To cover %s, raise a wall on %q.\n",
				pattern, names[0], start+"*")
		}
	}
}

// justBefore sorts before a name, and behind every name that does. No name has a character beyond "z".
func justBefore(name string) string {
	if name == "" {
		return ""
	}
	return name[:len(name)-1] + string(rune(name[len(name)-1]-1)) + "~"
}
