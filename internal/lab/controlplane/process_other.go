//go:build !linux

package controlplane

import "errors"

func readProcessCounters(int) (processCounters, error) {
	return processCounters{}, errors.New("processes can be measured only on Linux")
}
