package gatewayd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// directoryIDFileName has random text that tells a gateway's data directory from every other.
const directoryIDFileName = "directory-id"

// identifyResources describes the locked data directory and the bound listener of this process. An earlier process that had
// either has ended. With an error, the directory has an ID that ends with this process.
func identifyResources(dataDirectory string, listenAddress net.Addr) (*wire.GatewayResources, error) {
	path := filepath.Join(dataDirectory, directoryIDFileName)
	directoryID, err := os.ReadFile(path)
	if err != nil {
		directoryID = []byte(rand.Text())
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fsutil.WriteFileAtomic(path, directoryID, 0o600)
	}
	resources := &wire.GatewayResources{DirectoryId: xxhash.Sum64(directoryID)}
	// Only Linux has these files.
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if namespace, namespaceErr := os.Readlink("/proc/self/ns/net"); bootErr == nil && namespaceErr == nil {
		resources.ListenerId = xxhash.Sum64(fmt.Append(bootID, namespace, listenAddress))
	}
	return resources, err
}
