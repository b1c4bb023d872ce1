//go:build !unix

package labcli

import (
	"os"
	"runtime"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func notifyStartSignal(chan<- os.Signal) error {
	return cliutil.UsageErrorf("--wait-for-signal needs SIGUSR1, which %s does not have", runtime.GOOS)
}
