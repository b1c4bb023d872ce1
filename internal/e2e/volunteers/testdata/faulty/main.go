// Faulty is the holdfast program, but fails when it gets one particular argument.
package main

import (
	"os"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cli"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// fatalArgument is set by the linker.
var fatalArgument string

func main() {
	if slices.Contains(os.Args, fatalArgument) {
		os.Exit(3)
	}
	cliutil.Main(cli.NewRootCommand())
}
