package localcluster

import "syscall"

// newProcessAttributes makes a node die with the launcher. Its own process group keeps the terminal's SIGINT from
// reaching it, so that Stop controls the order of shutdown.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
