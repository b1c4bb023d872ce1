//go:build unix

package labcli

import (
	"os"
	"os/signal"
	"syscall"
)

func notifyStartSignal(signals chan<- os.Signal) error {
	signal.Notify(signals, syscall.SIGUSR1)
	return nil
}
