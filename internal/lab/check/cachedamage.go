package check

import (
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
	// One file in cacheDamagePeriod is damaged every cacheDamageInterval.
	cacheDamagePeriod   = 8
	cacheDamageInterval = 100 * time.Millisecond
)

func (t *testbed) listCacheFiles(gateway string) []string {
	paths, _ := filepath.Glob(filepath.Join(t.nodes[gateway].DataDirectory, cacheDirectoryName, "*", "*")) // Glob ignores I/O errors.
	return paths
}

// startCacheDamage keeps damaging a running gateway's disk cache, which also has the responses that it is sending.
func (t *testbed) startCacheDamage(gateway string, seed uint64) heal {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error {
		for random := rand.New(rand.NewPCG(seed, 0)); syncutil.Sleep(ctx, cacheDamageInterval); {
			paths := t.listCacheFiles(gateway)
			for range (len(paths) + cacheDamagePeriod - 1) / cacheDamagePeriod {
				err := damageFile(paths[random.IntN(len(paths))], paths[random.IntN(len(paths))], random)
				if err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
		}
		return nil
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
