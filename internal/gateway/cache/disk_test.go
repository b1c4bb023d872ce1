package cache

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

func makeKey(number int, segmentIndex int64) Key {
	return Key{sha256.Sum256(fmt.Append(nil, number)), segmentIndex}
}

// accessEntry is a read through the index, and reports whether it was a hit.
func accessEntry(x *index, key Key, cost float32) bool {
	x.frequencies.addAccess(key)
	if x.garbage = nil; x.entries[key] != nil {
		return true
	}
	if x.evictFor(key, diskBlockBytes, cost) {
		x.cacheEntry(x.addEntry(key, 0, diskBlockBytes, cost))
	}
	return false
}

func openTestDisk(t *testing.T, capacityBytes int64) *Disk {
	disk, err := OpenDisk(t.TempDir(), capacityBytes)
	testutil.RequireNoError(t, err)
	return disk
}

func TestScanLeavesTheSegmentsThatWereReadBefore(t *testing.T) {
	x := &openTestDisk(t, 100*diskBlockBytes).index
	for number := range 300 {
		accessEntry(x, makeKey(number%100, 0), 1)
	}
	for number := range 5000 {
		accessEntry(x, makeKey(100+number, 0), 1)
	}
	evictedCount := 0
	for number := range 100 {
		if x.entries[makeKey(number, 0)] == nil {
			evictedCount++
		}
	}
	// The sketch overestimates about one segment in 1,000.
	if evictedCount > 5 {
		t.Errorf("a scan of 50 times the cache evicted %d of 100 segments", evictedCount)
	}
}

func TestWouldAdmitPredictsTheNextAccess(t *testing.T) {
	disk, candidate := openTestDisk(t, 100*diskBlockBytes), makeKey(100, 0)
	if !disk.WouldAdmit(candidate, 1) || openTestDisk(t, 0).WouldAdmit(candidate, 1) {
		t.Error("an empty cache refuses a segment, or one without capacity admits it")
	}
	for number := range 200 {
		accessEntry(&disk.index, makeKey(number%100, 0), 1)
	}
	for index, expected := range []bool{false, false, true} {
		isPredicted := disk.WouldAdmit(candidate, 1)
		if accessEntry(&disk.index, candidate, 1); isPredicted != expected || (disk.index.entries[candidate] != nil) != expected {
			t.Errorf("access %d: the prediction is %v; expected %v, and the same result", index, isPredicted, expected)
		}
	}
}

func TestHitRateIsNearThatOfTheMostPopularSegments(t *testing.T) {
	const segmentCount, cachedCount, readCount = 10_000, 500, 100_000
	cumulative := make([]float64, segmentCount+1)
	for rank := range segmentCount {
		cumulative[rank+1] = cumulative[rank] + math.Pow(float64(rank+1), -0.9)
	}
	x, random, hitCount := &openTestDisk(t, cachedCount*diskBlockBytes).index, rand.New(rand.NewPCG(1, 2)), 0.0
	for step := range 2 * readCount {
		rank, _ := slices.BinarySearch(cumulative, random.Float64()*cumulative[segmentCount])
		if accessEntry(x, makeKey(rank, 0), 1) && step >= readCount {
			hitCount++
		}
	}
	if actual, optimum := hitCount/readCount, cumulative[cachedCount]/cumulative[segmentCount]; actual < 0.97*optimum {
		t.Errorf("the hit rate is %.3f; the optimum is %.3f", actual, optimum)
	}
}

func TestDirectoryMatchesIndexAndPinsStayReadable(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		disk, pins := openTestDisk(t, 3*diskBlockBytes), map[*Pin]byte{}
		getCipher := func(number byte) *crypt.FileCipher { return crypt.Key{}.NewFileCipher(makeKey(int(number), 0).ID, 1) }
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 5), 1, 40).Draw(r, "actions") {
			number := rapid.ByteRange(0, 5).Draw(r, "file")
			key := makeKey(int(number), 0)
			switch disk.RecordAccess(key); action {
			case 0:
				disk.Offer(key, getCipher(number), []byte{number}, 1)
			case 1:
				pin, err := disk.Pin(key, getCipher(number), []byte{number}, 1)
				testutil.RequireNoError(t, err)
				pins[&pin] = number
			case 2:
				disk.DropFile(key.ID)
			case 5:
				_ = disk.RetainPart(key, getCipher(number), []byte{number}) // The disk may be low on space.
			default:
				for pin, pinned := range pins {
					if pinned == number {
						pin.Release(action == 4)
						delete(pins, pin)
					}
				}
			}
			for pin, pinned := range pins {
				if buffer := pin.Read(getCipher(pinned)); buffer == nil || buffer.Data[0] != pinned {
					r.Fatalf("pinned file %d returned %v", pinned, buffer)
				}
			}
			totalBytes := disk.GetCachedBytes() + disk.GetTransferBytes()
			paths, _ := filepath.Glob(filepath.Join(disk.files.directory, "*", "*"))
			if disk.GetCachedBytes() > 3*diskBlockBytes || int64(len(paths))*diskBlockBytes != totalBytes {
				r.Fatalf("%d files exist; the index has %d bytes, of which %d are cached", len(paths), totalBytes, disk.GetCachedBytes())
			}
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add(formatName(makeKey(1, 2), 3))
	f.Fuzz(func(t *testing.T, name string) {
		if key, serial, ok := parseName(name); ok && (len(name) != 2*nameBytes || filepath.Base(new(segmentFiles).getPath(key, serial)) != name) {
			t.Errorf("%q was parsed as %v and %d", name, key, serial)
		}
	})
}

func TestCheckSpaceCountsExactlyTheUnpinnedSegments(t *testing.T) {
	for _, capacityBytes := range []int64{0, diskBlockBytes} {
		disk, key := openTestDisk(t, capacityBytes), makeKey(1, 0)
		pinSegment := func() Pin {
			pin, err := disk.Pin(key, crypt.Key{}.NewFileCipher(key.ID, 1), []byte{1}, 1)
			testutil.RequireNoError(t, err)
			return pin
		}
		pinSegment().Release(true)
		disk.files.space.Store(&diskSpace{measuredAt: time.Now().Add(time.Hour)})
		if err := disk.CheckSpace(diskBlockBytes); err != nil {
			t.Errorf("capacity %d: a full disk with a retained segment returned %v", capacityBytes, err)
		}
		pin := pinSegment()
		if err := disk.CheckSpace(diskBlockBytes); !errors.Is(err, ErrNoSpace) {
			t.Errorf("capacity %d: a full disk with a pinned segment returned %v; expected %v", capacityBytes, err, ErrNoSpace)
		}
		pin.Release(true)
		testutil.RequireNoError(t, disk.ReclaimSpace(diskBlockBytes))
	}
}

func TestRetainedPartEndsWithDeleteExpiryOrLowSpace(t *testing.T) {
	key, otherKey := makeKey(1, 0), makeKey(2, 0)
	cipher := crypt.Key{}.NewFileCipher(key.ID, 1)
	for name, endRetention := range map[string]func(*Disk){
		"delete":   func(disk *Disk) { disk.DropFile(key.ID) },
		"expiry":   func(disk *Disk) { disk.index.expireRetentions(time.Now().Add(partRetentionTime)) },
		"transfer": func(disk *Disk) { testutil.RequireNoError(t, disk.ReclaimSpace(1)) },
		"offer":    func(disk *Disk) { disk.Offer(otherKey, cipher, []byte{1}, 1) },
	} {
		disk, measuredAt := openTestDisk(t, SegmentBytes), time.Now().Add(time.Hour)
		disk.files.space.Store(&diskSpace{1 << 30, 1 << 30, measuredAt})
		testutil.RequireNoError(t, disk.RetainPart(key, cipher, []byte{1}))
		if disk.index.expireRetentions(time.Now().Add(time.Hour)); disk.Get(key, cipher) == nil || disk.GetCachedBytes() != 0 {
			t.Fatal("after an hour, the part is missing or uses the cache's capacity")
		}
		disk.files.space.Store(&diskSpace{0, 1 << 30, measuredAt})
		if err := disk.RetainPart(otherKey, cipher, []byte{1}); !errors.Is(err, ErrNoSpace) {
			t.Errorf("RetainPart on a full disk returned %v; expected %v", err, ErrNoSpace)
		}
		if endRetention(disk); disk.GetTransferBytes() != 0 {
			t.Errorf("%s: %d bytes remain", name, disk.GetTransferBytes())
		}
	}
}

func TestCacheShrinksWhileSpaceIsLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := openTestDisk(t, 100*diskBlockBytes)
		setShortage := func(blockCount int64) {
			disk.files.space.Store(&diskSpace{1<<20 - blockCount*diskBlockBytes, lowSpaceDivisor << 20, time.Now().Add(time.Hour)})
		}
		transferSegments := func(first, count int) {
			for number := range count {
				key := makeKey(first+number, 0)
				pin, err := disk.Pin(key, crypt.Key{}.NewFileCipher(key.ID, 1), []byte{1}, 1)
				testutil.RequireNoError(t, err)
				pin.Release(false)
			}
		}
		requireCached := func(blockCount int64) {
			t.Helper()
			if cachedBytes := disk.GetCachedBytes(); cachedBytes != blockCount*diskBlockBytes {
				t.Fatalf("%d blocks are cached; expected %d", cachedBytes/diskBlockBytes, blockCount)
			}
		}
		setShortage(0)
		transferSegments(0, 10)
		setShortage(4)
		transferSegments(10, 10)
		requireCached(10)
		go disk.Run(t.Context().Done())
		time.Sleep(RetentionTime/8 + time.Second)
		requireCached(6)
	})
}

func TestScanRemovesSegmentsOfFileThatWasDroppedBeforeIt(t *testing.T) {
	earlier, dropped, kept := openTestDisk(t, 0), makeKey(1, 0), makeKey(2, 0)
	for _, key := range []Key{dropped, kept} {
		_, err := earlier.Pin(key, new(crypt.Key).NewFileCipher(key.ID, 1), []byte{0}, 1)
		testutil.RequireNoError(t, err)
	}
	d, err := OpenDisk(earlier.files.directory, 1<<20)
	testutil.RequireNoError(t, err)
	d.DropFile(dropped.ID)
	var running sync.WaitGroup
	running.Go(func() { d.Run(t.Context().Done()) })
	t.Cleanup(running.Wait)
	testutil.WaitUntil(t, "only the other file's segment remains", func() bool {
		paths, _ := filepath.Glob(filepath.Join(earlier.files.directory, "*", "*")) // The pattern is valid.
		return len(paths) == 1 && d.Contains(kept)
	})
}
