package logstores

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A limit on file sizes fails every write, as a full disk does, and needs no privileges.
func TestStoreThatCannotWriteCatchesUpWithoutRestart(t *testing.T) {
	c := startCluster(t, 3, 3)
	var limit unix.Rlimit
	c.Require(unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	c.runStoreFault(
		func(name string) error {
			return unix.Prlimit(c.GetNode(name).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil)
		},
		func(name string) error { return unix.Prlimit(c.GetNode(name).PID, unix.RLIMIT_FSIZE, &limit, nil) })
}
