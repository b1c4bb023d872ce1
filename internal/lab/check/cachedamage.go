package check

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	cacheDirectoryName = "cache"
	// A data file of the cache has a segment at each multiple of cacheSlotBytes.
	cacheSlotBytes = 260 << 10
	// Every cacheDamageInterval, one segment in cacheDamagePeriod is damaged, and with a chance of one in fileDamagePeriod a whole file.
	cacheDamagePeriod   = 8
	fileDamagePeriod    = 16
	cacheDamageInterval = 100 * time.Millisecond
)

func (t *testbed) listCacheFiles(gateway string) []string {
	paths, _ := filepath.Glob(filepath.Join(t.nodes[gateway].DataDirectory, cacheDirectoryName, "*", "*")) // Glob ignores I/O errors.
	return paths
}

// cachedSegment is the content of a slot, or the start of the cache's index, without the zeros at its end.
type cachedSegment struct {
	path   string
	offset int64
	data   []byte
}

func (t *testbed) listCachedSegments(gateway string) (segments []cachedSegment) {
	for _, path := range t.listCacheFiles(gateway) {
		content, _ := os.ReadFile(path) // The file may have been removed.
		for offset := 0; offset < len(content); offset += cacheSlotBytes {
			if data := bytes.TrimRight(content[offset:min(offset+cacheSlotBytes, len(content))], "\x00"); len(data) > 0 {
				segments = append(segments, cachedSegment{path, int64(offset), data})
			}
		}
	}
	return segments
}

func (s cachedSegment) writeBytes(data []byte, position int) error {
	file, err := os.OpenFile(s.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, s.offset+int64(position))
	return errors.Join(err, file.Close())
}

func (s cachedSegment) flipBit(random *rand.Rand) error {
	position := random.IntN(len(s.data))
	return s.writeBytes([]byte{s.data[position] ^ 1<<random.IntN(8)}, position)
}

// damageSegment flips a bit of the segment, clears its end, or replaces it with other.
func damageSegment(s, other cachedSegment, random *rand.Rand) error {
	switch position := random.IntN(len(s.data)); random.IntN(3) {
	case 0:
		return s.flipBit(random)
	case 1:
		return s.writeBytes(make([]byte, len(s.data)-position), position)
	}
	return s.writeBytes(other.data, 0)
}

// startCacheDamage keeps damaging a running gateway's disk cache, which also has the responses that it is sending.
func (t *testbed) startCacheDamage(gateway string, seed uint64) heal {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() (err error) {
		for random := rand.New(rand.NewPCG(seed, 0)); err == nil && syncutil.Sleep(ctx, cacheDamageInterval); {
			segments := t.listCachedSegments(gateway)
			drawSegment := func() cachedSegment { return segments[random.IntN(len(segments))] }
			for range (len(segments) + cacheDamagePeriod - 1) / cacheDamagePeriod {
				err = cmp.Or(err, damageSegment(drawSegment(), drawSegment(), random))
			}
			if len(segments) > 0 && random.IntN(fileDamagePeriod) == 0 {
				err = cmp.Or(err, damageFile(drawSegment().path, drawSegment().path, random))
			}
			if errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
		return err
	})
	return func() error { cancel(); return group.Wait() }
}

// damageFile flips a bit of the file at path, truncates it, removes it, or replaces it with the one at otherPath.
func damageFile(path, otherPath string, random *rand.Rand) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	switch random.IntN(4) {
	case 0:
		return flipBit(path, random)
	case 1:
		return os.Truncate(path, random.Int64N(info.Size()+1))
	case 2:
		return os.Remove(path)
	}
	return os.Rename(otherPath, path)
}
