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

// computeComputerDigest returns a value that is equal for a cluster's peers on one computer, or 0 if that is unknown.
func computeComputerDigest(caPublicKey ed25519.PublicKey) uint64 {
	name := getComputerName()
	if name == "" {
		return 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "holdfast computer %x %s", caPublicKey, name))
	return binary.BigEndian.Uint64(digest[:])
}
