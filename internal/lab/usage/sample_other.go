//go:build !linux

package usage

import (
	"errors"
	"fmt"
)

func readSample(int) (sample, error) {
	return sample{}, fmt.Errorf("only Linux has /proc: %w", errors.ErrUnsupported)
}
