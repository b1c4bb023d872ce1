// Package cputime reads the CPU time of this process.
package cputime

import (
	"runtime"
	"time"
)

// GetPerProcessor returns the process's user and system time divided by GOMAXPROCS. It advances as fast as the wall
// clock while the process uses all of its processors.
func GetPerProcessor() time.Duration { return getProcessTime() / time.Duration(runtime.GOMAXPROCS(0)) }
