package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
)

func BenchmarkLargeRead(b *testing.B) {
	const size = 4 * maxBufferedBytes
	cluster := newMockCluster(8)
	file, g := cluster.addFile(1, size, cluster.ListOnlinePeers()...), cluster.startGateway(b, withoutCache)
	b.SetBytes(size)
	for b.Loop() {
		content, err := g.Read(b.Context(), file.sha256, 0, -1)
		testutil.RequireNoError(b, err)
		_, err = content.WriteTo(io.Discard)
		testutil.RequireNoError(b, err)
		content.Close()
	}
}

func listCacheFiles(t *testing.T, directory string) []string {
	synctest.Wait()
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	testutil.RequireNoError(t, err)
	return paths
}

// countUsedDataFiles is the number of stored segments, while there are fewer than data files.
func countUsedDataFiles(t *testing.T, directory string) (count int) {
	for _, path := range listCacheFiles(t, directory) {
		stored, err := os.ReadFile(path)
		if testutil.RequireNoError(t, err); filepath.Base(path) != "index" && len(bytes.Trim(stored, "\x00")) > 0 {
			count++
		}
	}
	return count
}

func TestDamagedDiskCostsOnlyAFetch(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 7) },
		"overwritten": func(path string) error {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			return os.WriteFile(path, bytes.Repeat([]byte{1}, int(info.Size())), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20}
			runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
				damageFiles := func() {
					for _, path := range listCacheFiles(t, config.CacheDirectory) {
						testutil.RequireNoError(t, damageFile(path))
					}
				}
				file := c.addFile(1, maxBufferedBytes+5, 1)
				content, err := g.Read(t.Context(), file.sha256, 0, -1)
				testutil.RequireNoError(t, err)
				damageFiles()
				var body bytes.Buffer
				if _, err := content.WriteTo(&body); err != nil || !bytes.Equal(file.data, body.Bytes()) {
					t.Errorf("WriteTo wrote %d bytes and returned %v; expected the file", body.Len(), err)
				}
				content.Close()
				expectRead(t, g, file, nil)
				damageFiles()
				if expectRead(t, g, file, nil) || g.reader.Disk.CountErrors() == 0 {
					t.Error("the damage was not detected")
				}
			})
		})
	}
}

func TestDiskCacheIsEncryptedAndOutlastsRestartButNotDelete(t *testing.T) {
	config := Config{CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20, Address: "restarted"}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		kept, deleted := c.addFile(1, 600_000, 1), c.addFile(2, 1000, 1)
		expectRead(t, g, kept, nil)
		expectRead(t, g, deleted, nil)
		for _, path := range listCacheFiles(t, config.CacheDirectory) {
			if stored, err := os.ReadFile(path); err != nil || bytes.Contains(stored, kept.data[:16]) {
				t.Errorf("%s has plaintext, or failed with %v", path, err)
			}
		}
		g.cancel()
		if _, err := c.startGateway(t, withoutCache).Delete(t.Context(), deleted.sha256); err != nil && !errors.Is(err, ErrDeletePending) {
			t.Fatal(err)
		}
		g = c.startGateway(t, config)
		readCount := c.countReads()
		expectRead(t, g, deleted, ErrNotFound)
		if !expectRead(t, g, kept, nil) || c.countReads() != readCount {
			if cache.IsSpaceLow(config.CacheDirectory) {
				t.Skip("the temporary directory's disk is nearly full, so the cache rightly took nothing")
			}
			t.Error("the restarted gateway fetched a cached file")
		}
	})
}

// createFailedDisk returns a directory in which a cache cannot create its files.
func createFailedDisk(t *testing.T) string {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "slots"), nil, 0o600))
	return directory
}

func TestFailedDiskLeavesLargeResponseInMemory(t *testing.T) {
	config := Config{CacheDirectory: createFailedDisk(t), DiskCacheBytes: 64 << 20}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, maxBufferedBytes+1, 1)
		expectRead(t, g, file, nil)
		g.reader.ResponseMemory.Limit = peerwrite.PartBytes
		expectRead(t, g, file, ErrOverloaded)
	})
}

func TestRetriesContinueTheEarlierFetch(t *testing.T) {
	for _, isForwarded := range []bool{false, true} {
		t.Run(fmt.Sprint("isForwarded=", isForwarded), func(t *testing.T) {
			runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				if isForwarded {
					g = c.startForwardingGateway(t, g)
				}
				for _, peer := range c.peers {
					peer.uplink.Store(1250_000)
				}
				file := c.addFile(1, 50_000_000, 1, 2, 3, 4)
				for range 2 {
					ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
					if _, err := readRange(ctx, g, file, 0, -1); !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("the read returned %v; expected a timeout", err)
					}
					cancel()
					time.Sleep(time.Second)
				}
				expectRead(t, g, file, nil)
				if fetched := c.countReadBytes(); fetched > file.entry.SealedSize*6/5 {
					t.Errorf("%d bytes were fetched for a file of %d", fetched, len(file.data))
				}
				if time.Sleep(2 * cache.RetentionTime); g.reader.Disk.GetTransferBytes() != 0 {
					t.Errorf("%d bytes of transfers remain on disk", g.reader.Disk.GetTransferBytes())
				}
			})
		})
	}
}

func TestDeclaredUploadLengthReservesNoDisk(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		var uploads sync.WaitGroup
		body, sender := io.Pipe()
		for range 512 {
			uploads.Go(func() { _, _ = g.Receive(t.Context(), body, 128<<20) }) // The body is closed early.
		}
		synctest.Wait()
		file := c.generateFile(1, maxBufferedBytes+1)
		expectStore(t, g, file, true)
		expectRead(t, g, file, nil)
		testutil.RequireNoError(t, sender.Close())
		uploads.Wait()
	})
}

func TestDamagedResponseWaitsForHolderToReconnect(t *testing.T) {
	for outageTime, expected := range map[time.Duration]error{5 * time.Second: nil, time.Hour: ErrUnavailable} {
		t.Run(outageTime.String(), func(t *testing.T) {
			config := Config{CacheDirectory: t.TempDir()}
			runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, maxBufferedBytes+1, 1)
				content, err := g.Read(t.Context(), file.sha256, 0, -1)
				testutil.RequireNoError(t, err)
				defer content.Close()
				testutil.RequireNoError(t, os.Truncate(listCacheFiles(t, config.CacheDirectory)[5], 0))
				c.peers[0].isStopped.Store(true)
				defer time.AfterFunc(outageTime, func() { c.peers[0].isStopped.Store(false) }).Stop()
				var body bytes.Buffer
				_, err = content.WriteTo(&body)
				if !errors.Is(err, expected) || !bytes.HasPrefix(file.data, body.Bytes()) || err == nil && body.Len() < len(file.data) {
					t.Errorf("WriteTo wrote %d of %d bytes and returned %v; expected %v", body.Len(), len(file.data), err, expected)
				}
			})
		})
	}
}

func TestDownloadOnFailedDiskLeavesMemoryForPhotos(t *testing.T) {
	config := Config{CacheDirectory: createFailedDisk(t)}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		g.reader.ResponseMemory.Limit = 10 << 20
		if content, err := g.Read(t.Context(), c.addFile(1, 10<<20, 1).sha256, 0, -1); err == nil {
			defer content.Close()
		}
		expectRead(t, g, c.addFile(2, 500_000, 1), nil)
	})
}

func TestResponseOutlastsTheRemovalOfItsFilesAndHolders(t *testing.T) {
	config := Config{CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, maxBufferedBytes+1, 1)
		// The second round starts with cached segments whose files are gone, and lasts until the gateway has replaced the files.
		for round := range 2 {
			c.peers[0].isStopped.Store(false)
			content, err := g.Read(t.Context(), file.sha256, 0, -1)
			testutil.RequireNoError(t, err)
			synctest.Wait()
			testutil.RequireNoError(t, os.RemoveAll(config.CacheDirectory))
			c.peers[0].isStopped.Store(true)
			time.Sleep(time.Duration(round) * cache.RetentionTime)
			var body bytes.Buffer
			if _, err := content.WriteTo(&body); err != nil || !bytes.Equal(file.data, body.Bytes()) {
				t.Errorf("WriteTo wrote %d of %d bytes and returned %v", body.Len(), len(file.data), err)
			}
			content.Close()
		}
	})
}

// A read of a file that has the ID and the chunks of other content succeeds only if its hash is not checked.
func TestWholeFileIsHashedUnlessAllOfItsCachedSegmentsWere(t *testing.T) {
	for _, size := range []int{3 * cache.SegmentBytes, maxBufferedBytes + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			config := Config{CacheDirectory: t.TempDir(), DiskCacheBytes: 64 << 20}
			runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
				if cache.IsSpaceLow(config.CacheDirectory) {
					t.Skip("the temporary directory's disk is nearly full, so the cache takes nothing")
				}
				file := c.addFile(1, size, 1)
				location, err := g.resolveFile(t.Context(), file.sha256)
				testutil.RequireNoError(t, err)
				expectCheck := func(state string, isExpected bool) {
					t.Helper()
					synctest.Wait()
					mislabelled := read.File{File: &location.File, SHA256: [32]byte{1}, IsHashed: new(atomic.Bool)}
					content, err := g.reader.Read(t.Context(), mislabelled, read.Request{Length: int64(size)},
						func(_ context.Context, readFile func(read.File) error) error { return readFile(mislabelled) })
					if err == nil {
						content.Close()
					}
					if synctest.Wait(); errors.Is(err, ErrUnavailable) != isExpected {
						t.Errorf("%s: the read returned %v; expected a check: %v", state, err, isExpected)
					}
				}
				expectCheck("uncached", true)
				_, err = readRange(t.Context(), g, file, 1, -1)
				testutil.RequireNoError(t, err)
				expectCheck("cached by a range", true)
				expectRead(t, g, file, nil)
				expectCheck("cached by a whole read", false)
				for _, path := range listCacheFiles(t, config.CacheDirectory)[1:] {
					testutil.RequireNoError(t, os.Truncate(path, 0))
				}
				expectCheck("damaged", true)
			})
		})
	}
}
