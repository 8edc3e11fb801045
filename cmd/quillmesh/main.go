// Command quillmesh runs and talks to a Quillmesh cluster. Each command has its own file.
package main

import (
	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/cli"
)

// root gains its commands from the init function of each command's file.
var root = &cobra.Command{Use: "quillmesh", Short: "One text and one token pool across three sites"}

func main() { cli.Main(root) }
