//go:build !linux

package archiverun

import (
	"errors"
	"fmt"
	"os"
)

var (
	churnSignal, lossSignal, returnSignal os.Signal

	errNeedsLinux = fmt.Errorf("a run on a generated archive needs Linux: %w", errors.ErrUnsupported)
)

func notifyPeerSignals() (received <-chan os.Signal, stop func(), err error) {
	return nil, nil, errNeedsLinux
}

func readHostCounters() (HostCounters, float64, error) { return HostCounters{}, 0, errNeedsLinux }

func (*NodeCounters) addProcess(int) {}
