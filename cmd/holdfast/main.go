// Holdfast stores an archive on volunteers' computers. This one program runs every role and the client commands.
package main

import (
	"github.com/selwyn-commons/holdfast/internal/cli"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func main() { cliutil.Main(cli.NewRootCommand()) }
