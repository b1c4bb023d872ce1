package clusterclient

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The cache file is cacheMagic, a 4-byte format version, the 4-byte CRC-32 of the rest, and a wire.Directory.
// Integers are big-endian.
const (
	cacheMagic      = "HFDR"
	cacheVersion    = 1
	cacheHeaderSize = 12
)

// updateCache waits for the disk only for cacheWaitTimeout, so that a stalled one delays no revocation for longer. The
// writes keep their order. The caller holds watchMutex.
func (c *Client) updateCache(directory *wire.Directory) {
	const cacheWaitTimeout = time.Second
	previous, done := c.cacheWrite, make(chan struct{})
	c.cacheWrite = done
	c.waitGroup.Go(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		if err := saveCache(c.options.CachePath, directory); err != nil {
			c.options.Logger.Warn("cannot cache the directory", "error", err)
		}
	})
	select {
	case <-done:
	case <-time.After(cacheWaitTimeout):
	}
}

func saveCache(path string, directory *wire.Directory) error {
	body, err := proto.Marshal(directory)
	if err != nil {
		return fmt.Errorf("encode the directory: %w", err)
	}
	data := binary.BigEndian.AppendUint32([]byte(cacheMagic), cacheVersion)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(body))
	return fsutil.WriteFileAtomic(path, append(data, body...), 0o600)
}

func loadCache(path string) (*wire.Directory, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	directory, err := decodeCache(data)
	if err != nil {
		return nil, fmt.Errorf("directory cache %s: %w", path, err)
	}
	return directory, nil
}

func decodeCache(data []byte) (*wire.Directory, error) {
	if len(data) < cacheHeaderSize || string(data[:len(cacheMagic)]) != cacheMagic {
		return nil, fmt.Errorf("expected a %d-byte header that starts with %q", cacheHeaderSize, cacheMagic)
	}
	if version := binary.BigEndian.Uint32(data[4:]); version != cacheVersion {
		return nil, fmt.Errorf("format version is %d; expected %d", version, cacheVersion)
	}
	body := data[cacheHeaderSize:]
	if actual, expected := crc32.ChecksumIEEE(body), binary.BigEndian.Uint32(data[8:]); actual != expected {
		return nil, fmt.Errorf("checksum is %08x; expected %08x", actual, expected)
	}
	directory := &wire.Directory{}
	if err := proto.Unmarshal(body, directory); err != nil {
		return nil, err
	}
	if err := validateDirectory(directory); err != nil {
		return nil, err
	}
	return directory, nil
}
