//go:build !darwin && !windows

package peer

import "os"

func readKernelBootID() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID)
}
