// Faulty is the holdfast program, but fails when it gets the argument that a file in its directory names.
package main

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cli"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func main() {
	fatalArgument, err := os.ReadFile(filepath.Join(filepath.Dir(os.Args[0]), "fatal-argument"))
	if err == nil && slices.Contains(os.Args, string(fatalArgument)) {
		os.Exit(3)
	}
	cliutil.Main(cli.NewRootCommand())
}
