//go:build !linux

package cputime

import "time"

func readIdleTime() time.Duration { return 0 }
