package main

import (
	"os"
	"runtime"
	"syscall"
)

// restartWithOneProcessor executes the program again with GOMAXPROCS=1, unless that variable is set. The runtime allocates
// about 30 KiB for each processor before main starts, and keeps it when the peer lowers their number.
func restartWithOneProcessor() {
	if executable, err := os.Executable(); err == nil && os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > 1 {
		_ = syscall.Exec(executable, os.Args, append([]string{"GOMAXPROCS=1"}, os.Environ()...)) // After a failure, this process continues.
	}
}
