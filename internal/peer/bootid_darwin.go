package peer

import "golang.org/x/sys/unix"

func readKernelBootID() string {
	bootID, _ := unix.Sysctl("kern.bootsessionuuid")
	return bootID
}
