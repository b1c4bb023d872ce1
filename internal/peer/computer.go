package peer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
)

// getComputerName returns the host name and, where the system has one, the machine ID. It is empty if both are unknown.
var getComputerName = sync.OnceValue(func() string {
	hostName, _ := os.Hostname()
	machineID, _ := os.ReadFile("/etc/machine-id")
	return hostName + string(machineID)
})

// getKernelBootID returns an ID of the running kernel, in which clones of one image differ. It is empty if the system reports none.
var getKernelBootID = sync.OnceValue(readKernelBootID)

// computeComputerDigest returns a value that is equal for a cluster's peers with one name, or 0 if name is empty.
func computeComputerDigest(caPublicKey ed25519.PublicKey, name string) uint64 {
	if name == "" {
		return 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "holdfast computer %x %s", caPublicKey, name))
	return binary.BigEndian.Uint64(digest[:])
}
