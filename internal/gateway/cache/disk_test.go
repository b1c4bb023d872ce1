package cache

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

func makeKey(number int, segmentIndex int64) Key {
	return Key{sha256.Sum256(fmt.Append(nil, number)), segmentIndex}
}

// smallBytes is the disk space of a segment of one byte.
var smallBytes = record{blockCount: countBlocks(1)}.getDiskBytes()

// accessEntry is a read through the index, and reports whether it was a hit.
func accessEntry(x *index, key Key, cost float32) bool {
	r := newRecord(key, 1, cost)
	x.frequencies.addAccess(r.id)
	if containsEntry(x, key) {
		return true
	}
	if x.evictFor(r) {
		x.cacheEntry(x.addEntry(r))
	}
	return false
}

func containsEntry(x *index, key Key) bool {
	_, ok := x.slots[key.getSegmentID()]
	return ok
}

func openTestDisk(t *testing.T, capacityBytes int64) *Disk {
	return openDiskIn(t, t.TempDir(), capacityBytes)
}

// openDiskIn returns a cache with plentiful free space.
func openDiskIn(t testing.TB, directory string, capacityBytes int64) *Disk {
	disk, err := OpenDisk(directory, capacityBytes)
	testutil.RequireNoError(t, err)
	files := disk.index.files
	t.Cleanup(func() { _ = files.closeFiles() })
	setSpace(disk, 1<<30, 1<<30)
	return disk
}

// setSpace fixes the result of the disk's measurements.
func setSpace(disk *Disk, freeBytes, totalBytes int64) {
	disk.measureSpace = func() *diskSpace {
		return &diskSpace{freeBytes: freeBytes, totalBytes: totalBytes, measuredAt: time.Now()}
	}
	disk.space.Store(nil)
}

func writeNothing() error { return nil }

func runDisk(t *testing.T, disk *Disk) {
	var running sync.WaitGroup
	running.Go(func() { disk.Run(t.Context().Done()) })
	t.Cleanup(running.Wait)
}

func eraseUnusedSlots(disk *Disk) {
	disk.editIndex((*index).discardSpareSlots)
	for hasMore := true; hasMore; {
		_, hasMore = disk.eraseGarbage()
	}
}

// countStoredSlots returns the number of slots whose data file has any bytes, and of those that have a record.
func countStoredSlots(disk *Disk) (dataCount, recordCount int) {
	files, start := disk.index.files, make([]byte, 16)
	for slot := range int32(files.countRecords() + dataFileCount) {
		if files.readSlot(slot, 0, start) == nil && !bytes.Equal(start, make([]byte, len(start))) {
			dataCount++
		}
	}
	files.readRecords(files.countRecords(), func(r record) { recordCount += int(min(r.blockCount, 1)) })
	return dataCount, recordCount
}

// testSegment is the only segment of a file. Those with an odd number are full.
type testSegment struct {
	key    Key
	cipher *crypt.FileCipher
	plain  []byte
}

func makeSegment(number int) testSegment {
	key, plain := makeKey(number, 0), bytes.Repeat([]byte{byte(number)}, max(number%2*SegmentBytes, 1))
	return testSegment{key, crypt.Key{}.NewFileCipher(key.ID, int64(len(plain))), plain}
}

func (s testSegment) isIn(buffer *Buffer) bool {
	return buffer != nil && bytes.Equal(buffer.Data, s.plain)
}

func TestScanLeavesTheSegmentsThatWereReadBefore(t *testing.T) {
	x := openTestDisk(t, 100*smallBytes).index
	for number := range 300 {
		accessEntry(x, makeKey(number%100, 0), 1)
	}
	for number := range 5000 {
		accessEntry(x, makeKey(100+number, 0), 1)
	}
	evictedCount := 0
	for number := range 100 {
		if !containsEntry(x, makeKey(number, 0)) {
			evictedCount++
		}
	}
	// The sketch overestimates about one segment in 1,000.
	if evictedCount > 5 {
		t.Errorf("a scan of 50 times the cache evicted %d of 100 segments", evictedCount)
	}
}

func TestWouldAdmitPredictsTheNextAccess(t *testing.T) {
	disk, candidate := openTestDisk(t, 100*smallBytes), makeKey(100, 0)
	if !disk.WouldAdmit(candidate, 1) || openTestDisk(t, 0).WouldAdmit(candidate, 1) {
		t.Error("an empty cache refuses a segment, or one without capacity admits it")
	}
	for number := range 200 {
		accessEntry(disk.index, makeKey(number%100, 0), 1)
	}
	for index, expected := range []bool{false, false, true} {
		isPredicted := disk.WouldAdmit(candidate, 1)
		if accessEntry(disk.index, candidate, 1); isPredicted != expected || containsEntry(disk.index, candidate) != expected {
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
	x, random, hitCount := openTestDisk(t, cachedCount*smallBytes).index, rand.New(rand.NewPCG(1, 2)), 0.0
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

func TestFilesMatchIndexAndPinsStayReadable(t *testing.T) {
	const capacityBytes = 2 * slotBytes
	segments := []testSegment{makeSegment(0), makeSegment(1), makeSegment(2), makeSegment(3), makeSegment(5), makeSegment(7)}
	rapid.Check(t, func(r *rapid.T) {
		disk, pins := openTestDisk(t, capacityBytes), map[*Pin]int{}
		defer func() { _, _ = disk.index.files.closeFiles(), os.RemoveAll(disk.directory) }()
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 7), 1, 40).Draw(r, "actions") {
			number := rapid.IntRange(0, len(segments)-1).Draw(r, "file")
			s := segments[number]
			switch disk.RecordAccess(s.key); action {
			case 0:
				disk.Offer(s.key, s.cipher, s.plain, 1)
			case 1:
				pin, err := disk.Pin(s.key, s.cipher, s.plain, 1)
				testutil.RequireNoError(t, err)
				pins[&pin] = number
			case 2:
				disk.DropFile(s.key.ID)
			case 5:
				testutil.RequireNoError(t, disk.RetainPart(s.key, s.cipher, s.plain))
			case 6:
				eraseUnusedSlots(disk)
				if dataCount, recordCount := countStoredSlots(disk); dataCount != len(disk.index.slots) || recordCount != dataCount || disk.index.unusedBytes != 0 {
					r.Fatalf("%d slots have data and %d a record; %d are in use", dataCount, recordCount, len(disk.index.slots))
				}
			case 7:
				testutil.RequireNoError(t, disk.index.files.closeFiles())
				disk, pins = openDiskIn(t, disk.directory, capacityBytes), map[*Pin]int{}
			default:
				for pin, pinned := range pins {
					if pinned == number {
						pin.Release(action == 4)
						delete(pins, pin)
					}
				}
			}
			for pin, pinned := range pins {
				if !segments[pinned].isIn(pin.Read(segments[pinned].cipher)) {
					r.Fatalf("pinned file %d is unreadable", pinned)
				}
			}
			if disk.Contains(s.key) && !s.isIn(disk.Get(s.key, s.cipher)) || disk.GetCachedBytes() > capacityBytes {
				r.Fatalf("file %d is unreadable, or the %d cached bytes exceed the capacity", number, disk.GetCachedBytes())
			}
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(newRecord(makeKey(1, 2), SegmentBytes, 3).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded [recordBytes]byte
		copy(encoded[:], data)
		if r := decodeRecord(&encoded); r != (record{}) && (!bytes.Equal(r.encode(), encoded[:]) || r.getDiskBytes() > slotBytes) {
			t.Errorf("%x was decoded as %v", encoded, r)
		}
	})
}

func TestCheckSpaceCountsExactlyTheUnpinnedSegments(t *testing.T) {
	for _, capacityBytes := range []int64{0, smallBytes} {
		disk, key := openTestDisk(t, capacityBytes), makeKey(1, 0)
		pinSegment := func() Pin {
			pin, err := disk.Pin(key, crypt.Key{}.NewFileCipher(key.ID, 1), []byte{1}, 1)
			testutil.RequireNoError(t, err)
			return pin
		}
		pinSegment().Release(true)
		setSpace(disk, 0, 0)
		if err := disk.CheckSpace(smallBytes); err != nil {
			t.Errorf("capacity %d: a full disk with a retained segment returned %v", capacityBytes, err)
		}
		pin := pinSegment()
		if err := disk.CheckSpace(smallBytes); !errors.Is(err, ErrNoSpace) {
			t.Errorf("capacity %d: a full disk with a pinned segment returned %v; expected %v", capacityBytes, err, ErrNoSpace)
		}
		pin.Release(true)
		if err := disk.WriteWithinSpace(smallBytes, writeNothing); (err == nil) != fsutil.CanPunchHoles {
			t.Errorf("capacity %d: a write in place of the retained segment returned %v", capacityBytes, err)
		}
	}
}

func TestRetainedPartEndsWithDeleteExpiryOrLowSpace(t *testing.T) {
	key, otherKey := makeKey(1, 0), makeKey(2, 0)
	cipher := crypt.Key{}.NewFileCipher(key.ID, 1)
	for name, endRetention := range map[string]func(*Disk){
		"delete":   func(disk *Disk) { disk.DropFile(key.ID) },
		"expiry":   func(disk *Disk) { disk.index.expireRetentions(time.Now().Add(partRetentionTime)) },
		"transfer": func(disk *Disk) { _ = disk.WriteWithinSpace(1, writeNothing) },
		"offer":    func(disk *Disk) { disk.Offer(otherKey, cipher, []byte{1}, 1) },
	} {
		disk := openTestDisk(t, SegmentBytes)
		testutil.RequireNoError(t, disk.RetainPart(key, cipher, []byte{1}))
		if disk.index.expireRetentions(time.Now().Add(time.Hour)); disk.Get(key, cipher) == nil || disk.GetCachedBytes() != 0 {
			t.Fatal("after an hour, the part is missing or uses the cache's capacity")
		}
		setSpace(disk, 1<<20, reservedDivisor<<20)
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
		disk := openTestDisk(t, 100*smallBytes)
		setShortage := func(blockCount int64) {
			setSpace(disk, 1<<20-blockCount*smallBytes, lowSpaceDivisor<<20)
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
			if cachedBytes := disk.GetCachedBytes(); cachedBytes != blockCount*smallBytes {
				t.Fatalf("%d blocks are cached; expected %d", cachedBytes/smallBytes, blockCount)
			}
		}
		setShortage(0)
		transferSegments(0, 10)
		setShortage(4)
		transferSegments(10, 10)
		requireCached(10)
		runDisk(t, disk)
		time.Sleep(maintenanceInterval + time.Second)
		requireCached(6)
	})
}

func TestRestartKeepsWhatFitsAndTrustsNoRecord(t *testing.T) {
	const segmentCount = 12
	for name, test := range map[string]struct {
		damageIndex                  func([]byte) []byte
		capacitySlots, expectedCount int
	}{
		"intact":    {slices.Clone[[]byte], segmentCount, segmentCount},
		"smaller":   {slices.Clone[[]byte], 5, 5},
		"truncated": {func(index []byte) []byte { return index[:3*recordBytes+1] }, segmentCount, 3},
		"flipped":   {func(index []byte) []byte { index[recordBytes] ^= 1; return index }, segmentCount, segmentCount - 1},
		"doubled":   {func(index []byte) []byte { return slices.Concat(index, index) }, 2 * segmentCount, segmentCount},
		"swapped": {func(index []byte) []byte {
			return slices.Concat(index[recordBytes:2*recordBytes], index[:recordBytes], index[2*recordBytes:])
		}, segmentCount, segmentCount - 2},
	} {
		t.Run(name, func(t *testing.T) {
			earlier := openTestDisk(t, segmentCount*slotBytes)
			for number := range segmentCount {
				s := makeSegment(2*number + 1)
				earlier.Offer(s.key, s.cipher, s.plain, 1)
				earlier.SetHashed(s.key.ID, crypt.CoverBytes(0, 1))
			}
			path := getFilePath(earlier.directory, dataFileCount)
			index, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, os.WriteFile(path, test.damageIndex(index), 0o600))
			disk, hitCount := openDiskIn(t, earlier.directory, int64(test.capacitySlots)*slotBytes), 0
			for number := range segmentCount {
				s := makeSegment(2*number + 1)
				if buffer := disk.Get(s.key, s.cipher); buffer != nil {
					if hitCount++; !s.isIn(buffer) || disk.IsHashed(s.key.ID, buffer.Chunks) {
						t.Errorf("segment %d is wrong, or counts as hashed", number)
					}
				}
			}
			eraseUnusedSlots(disk)
			if dataCount, _ := countStoredSlots(disk); hitCount != test.expectedCount || dataCount != hitCount {
				t.Errorf("%d segments were read, and %d slots have data; expected %d", hitCount, dataCount, test.expectedCount)
			}
		})
	}
}

func TestDropFileErasesEverySegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, kept := openTestDisk(t, 10*slotBytes), makeSegment(1)
		runDisk(t, disk)
		disk.Offer(kept.key, kept.cipher, kept.plain, 1)
		id := makeKey(2, 0).ID
		for _, segmentIndex := range []int64{0, smallFileSegments - 1, smallFileSegments, 60_000} {
			disk.Offer(Key{id, segmentIndex}, crypt.Key{}.NewFileCipher(id, 16<<30), kept.plain, 1)
		}
		if dataCount, _ := countStoredSlots(disk); dataCount != 5 {
			t.Fatalf("%d slots have data; expected 5", dataCount)
		}
		disk.DropFile(id)
		synctest.Wait()
		if dataCount, recordCount := countStoredSlots(disk); dataCount != 1 || recordCount != 1 || len(disk.index.largeFiles) > 0 || !disk.Contains(kept.key) {
			t.Errorf("%d slots have data and %d a record; expected only the other file's", dataCount, recordCount)
		}
	})
}

func TestRemovedDirectoryIsReplacedAndOutlastedByPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, pinned, later := openTestDisk(t, 10*slotBytes), makeSegment(1), makeSegment(3)
		runDisk(t, disk)
		pin, err := disk.Pin(pinned.key, pinned.cipher, pinned.plain, 1)
		testutil.RequireNoError(t, errors.Join(err, os.RemoveAll(disk.directory)))
		time.Sleep(2*maintenanceInterval + time.Second)
		disk.Offer(later.key, later.cipher, later.plain, 1)
		if !pinned.isIn(pin.Read(pinned.cipher)) || !later.isIn(openDiskIn(t, disk.directory, slotBytes).Get(later.key, later.cipher)) {
			t.Error("the pinned segment is unreadable, or the later one does not outlast a restart")
		}
		pin.Release(false)
		time.Sleep(maintenanceInterval)
		if _, err := pin.index.files[0].Stat(); !errors.Is(err, os.ErrClosed) {
			t.Errorf("the removed file returned %v; expected %v", err, os.ErrClosed)
		}
	})
}

func TestRunRemovesOnlyTheSegmentFilesOfEarlierReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := openTestDisk(t, 0)
		for _, name := range []string{"0a", "lost+found"} {
			testutil.RequireNoError(t, os.MkdirAll(filepath.Join(disk.directory, name, "file"), 0o700))
		}
		runDisk(t, disk)
		synctest.Wait()
		if items, err := os.ReadDir(disk.directory); err != nil || len(items) != 2 || items[0].Name() != "lost+found" {
			t.Errorf("the directory has %v, %v; expected lost+found and %s", items, err, slotDirectoryName)
		}
	})
}
