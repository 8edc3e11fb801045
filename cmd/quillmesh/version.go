package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use: "version", Short: `Print this program's build, which "status" shows for each running node`, Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "quillmesh %s %s %s/%s\n", build(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	})
}

// release is this source's number, unless `make release` is given another.
var release = "0.5.0"

// build is the release, and the commit if Go stamped one, which tells apart the builds between two releases.
func build() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", release, setting.Value)
			}
		}
	}
	return release
}
