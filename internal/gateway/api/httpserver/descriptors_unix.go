//go:build unix

package httpserver

import "golang.org/x/sys/unix"

// GetConnectionLimit returns the default of Config.MaxConnections. It leaves a fifth of the file descriptors to links and files, when both of a gateway's servers are full.
func GetConnectionLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return defaultMaxConnections
	}
	return int(min(limit.Cur/5*2, defaultMaxConnections))
}
