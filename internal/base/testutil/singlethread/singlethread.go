// Package singlethread sets GOMAXPROCS to 1. Race builds of tests that use testing/synctest import it.
//
// Go 1.26 runs all timers of a synctest bubble in one race detector context, without a lock. ThreadSanitizer can abort
// when two threads run expired timers at once (https://go.dev/issue/78156). The detector compares happens-before
// relations, so it still finds races on one thread.
package singlethread

import "runtime"

func init() { runtime.GOMAXPROCS(1) }
