// Holdfast stores an archive on volunteers' computers. This one program runs every role and the client commands.
package main

import (
	"os"

	"github.com/selwyn-commons/holdfast/internal/cli"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/peercli"
)

func main() {
	os.Args = append(os.Args[:1:1], peercli.DefaultToPage(os.Args[1:])...)
	cliutil.Main(cli.NewRootCommand())
}
