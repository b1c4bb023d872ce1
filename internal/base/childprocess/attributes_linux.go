package childprocess

import "syscall"

// newProcessAttributes makes a child exit with its parent. Its own process group keeps the terminal's SIGINT from
// reaching it, so that the parent controls the order of shutdown.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
