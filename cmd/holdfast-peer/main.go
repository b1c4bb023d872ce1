// Holdfast-peer is 'holdfast peer' without the servers and the client, so that it takes less of a volunteer's memory.
package main

import (
	"os"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/peercli"
)

func main() {
	restartWithOneProcessor()
	os.Args = append(os.Args[:1:1], peercli.ConvertArguments(os.Args[1:])...)
	cliutil.Main(peercli.NewRootCommand())
}
