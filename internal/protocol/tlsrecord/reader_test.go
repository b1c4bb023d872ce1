package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func newTestSealer(suiteID uint16) *Sealer {
	suite := cipherSuites[suiteID]
	return &Sealer{key: suite.deriveKey(make([]byte, suite.newHash().Size()))}
}

// chunkSource returns stream in chunks of getSize, and a timeout for a size of 0. It overwrites each earlier chunk.
type chunkSource struct {
	stream, previous []byte
	getSize          func() int
}

func (s *chunkSource) ReadChunk() ([]byte, error) {
	if clear(s.previous); len(s.stream) == 0 {
		return nil, io.EOF
	}
	size := min(s.getSize(), len(s.stream))
	if size == 0 {
		return nil, os.ErrDeadlineExceeded
	}
	s.previous, s.stream = slices.Clone(s.stream[:size]), s.stream[size:]
	return s.previous, nil
}

// readStream returns what a Reader makes of the records of newTestSealer, and whether they requested a key update.
func readStream(suiteID uint16, stream []byte, getSize func() int) (data []byte, isUpdateRequested bool, err error) {
	sealer := newTestSealer(suiteID)
	reader := &Reader{source: &chunkSource{stream: stream, getSize: getSize}, key: sealer.key, isUpdateRequested: &sealer.isUpdateRequested}
	buffer := make([]byte, 2*MaxContentSize)
	for err = os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
		for err = nil; err == nil; {
			// Records are decrypted into a buffer that has space for them, and otherwise in place.
			var count int
			count, err = reader.Read(buffer[:min(getSize()+1, len(buffer))])
			data = append(data, buffer[:count]...)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if count, _ := reader.Read(make([]byte, 1)); count > 0 {
		return nil, false, errors.New("the Reader returned data after its error")
	}
	return data, sealer.isUpdateRequested.Load(), err
}

const defaultSuite = tls.TLS_AES_128_GCM_SHA256

func TestStreamSurvivesAnyDivision(t *testing.T) {
	source := generateBytes(1 << 20)
	rapid.Check(t, func(t *rapid.T) {
		suiteID := rapid.SampledFrom([]uint16{defaultSuite, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256}).Draw(t, "suite")
		sealer, offset := newTestSealer(suiteID), 0
		var stream []byte
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 3*MaxContentSize), 0, 12).Draw(t, "sizes") {
			stream, offset = sealer.Append(stream, source[offset:][:size]), offset+size
			if rapid.Bool().Draw(t, "finishes") {
				stream = sealer.Finish(stream)
			}
			sealer.isUpdateRequested.Store(rapid.Bool().Draw(t, "updatesKey"))
		}
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		data, _, err := readStream(suiteID, sealer.Finish(stream), func() int { return random.IntN(1 << random.IntN(18)) })
		if err != nil || !bytes.Equal(data, source[:offset]) {
			t.Fatalf("read %d bytes with error %v; expected the %d that were written", len(data), err, offset)
		}
	})
}

// sealPlaintexts makes a record of each content with its type and padding. An empty string updates the key instead.
func sealPlaintexts(plaintexts ...string) (records [][]byte) {
	sealer := newTestSealer(defaultSuite)
	for _, text := range plaintexts {
		if text == "" {
			sealer.key.updateKey()
		} else {
			records = append(records, sealer.appendControlRecord(nil, text[len(text)-1], []byte(text[:len(text)-1])...))
		}
	}
	return records
}

func TestRecordTypes(t *testing.T) {
	const first, last = "a\x17", "b\x17"
	repeat := func(text string, count int) []string { return slices.Repeat([]string{text}, count) }
	for name, c := range map[string]struct {
		plaintexts        []string
		expectedData      string
		expectedErr       error
		isUpdateRequested bool
	}{
		"padding":                 {[]string{"c\x00\x17\x00\x00"}, "ac\x00b", nil, false},
		"no content type":         {[]string{"\x00\x00"}, "a", ErrInvalidRecord, false},
		"unknown content type":    {[]string{"\x01\x14"}, "a", ErrInvalidRecord, false},
		"excess padding":          {[]string{"c\x17" + string(make([]byte, MaxContentSize))}, "a", ErrInvalidRecord, false},
		"empty records":           {repeat("\x17", maxIgnoredRecords), "ab", nil, false},
		"too many empty records":  {repeat("\x17", maxIgnoredRecords+1), "a", ErrInvalidRecord, false},
		"close_notify":            {[]string{"\x01\x00\x15"}, "a", nil, false},
		"user_canceled":           {[]string{"\x01\x5a\x15"}, "ab", nil, false},
		"fatal alert":             {[]string{"\x02\x2a\x15"}, "a", tls.AlertError(42), false},
		"short alert":             {[]string{"\x02\x15"}, "a", ErrInvalidRecord, false},
		"key update":              {[]string{keyUpdatePrefix + "\x00\x16", ""}, "ab", nil, false},
		"key update with request": {[]string{keyUpdatePrefix + "\x01\x16", ""}, "ab", nil, true},
		"divided key update":      {[]string{"\x18\x00\x16", "\x00\x01\x16", "\x01\x16", ""}, "ab", nil, true},
		"old key after update":    {[]string{keyUpdatePrefix + "\x00\x16"}, "a", ErrInvalidRecord, false},
		"data within key update":  {[]string{"\x18\x00\x16"}, "a", ErrInvalidRecord, false},
		"bytes after key update":  {[]string{keyUpdatePrefix + "\x00\x18\x16", ""}, "a", ErrInvalidRecord, false},
		"invalid key update":      {[]string{keyUpdatePrefix + "\x02\x16", ""}, "a", ErrInvalidRecord, false},
		"empty handshake record":  {[]string{"\x16"}, "a", ErrInvalidRecord, false},
		"other handshake message": {[]string{"\x01\x00\x00\x00\x16"}, "a", ErrInvalidRecord, false},
		"too many key updates":    {slices.Repeat([]string{keyUpdatePrefix + "\x00\x16", ""}, maxIgnoredRecords+1), "a", ErrInvalidRecord, false},
	} {
		stream := slices.Concat(sealPlaintexts(slices.Concat([]string{first}, c.plaintexts, []string{last})...)...)
		for _, chunkSize := range []int{1, len(stream)} {
			data, isUpdateRequested, err := readStream(defaultSuite, stream, func() int { return chunkSize })
			if string(data) != c.expectedData || !errors.Is(err, c.expectedErr) || isUpdateRequested != c.isUpdateRequested {
				t.Errorf("%s in chunks of %d: read %.20q with error %v, update requested: %v; expected %q, %v, %v",
					name, chunkSize, data, err, isUpdateRequested, c.expectedData, c.expectedErr, c.isUpdateRequested)
			}
		}
	}
}

func TestAlteredStreamIsRejected(t *testing.T) {
	records := sealPlaintexts("a\x17", "b\x17", "c\x17")
	streams := [][]byte{
		slices.Concat(records[0], records[2]), slices.Concat(records[0], records[0]), slices.Concat(records[0], records[2], records[1]),
	}
	for bit := range 8 * len(records[1]) {
		changed := slices.Clone(records[1])
		changed[bit/8] ^= 1 << (bit % 8)
		streams = append(streams, slices.Concat(records[0], changed, records[2], make([]byte, 1<<16)))
	}
	for index, stream := range streams {
		for _, chunkSize := range []int{7, len(stream)} {
			if data, _, err := readStream(defaultSuite, stream, func() int { return chunkSize }); string(data) != "a" || !errors.Is(err, ErrInvalidRecord) {
				t.Fatalf("stream %d in chunks of %d gave %q and error %v; expected only its first record", index, chunkSize, data, err)
			}
		}
	}
	for size := 1; size < len(records[0]); size++ {
		if data, _, err := readStream(defaultSuite, records[0][:size], func() int { return size }); len(data) > 0 || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("the first %d bytes of a record gave %q and error %v", size, data, err)
		}
	}
}

func TestKeyIsUpdatedAtItsLimit(t *testing.T) {
	sealer := newTestSealer(defaultSuite)
	sealer.key.sequenceNumber = maxRecordsPerKey - 1
	reader := &Reader{key: sealer.key, source: &chunkSource{}}
	expected := generateBytes(3 * MaxContentSize)
	if reader.chunk = sealer.Append(nil, expected); len(reader.chunk) != len(expected)+3*Overhead+KeyUpdateSize || sealer.key.sequenceNumber != 2 {
		t.Fatalf("the records have %d bytes, and end at sequence number %d; expected one update after the first", len(reader.chunk), sealer.key.sequenceNumber)
	}
	if data, err := io.ReadAll(reader); err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("read %d of %d bytes, with error %v", len(data), len(expected), err)
	}
}

// FuzzReader has authentic records with any plaintext, followed by forged bytes, which must yield no data.
func FuzzReader(f *testing.F) {
	f.Add([]byte("a\x17\xff\x18\x00\x00\x01\x01\x16\xff\xffb\x17\x00"), []byte(headerPrefix+"\x00\x11"), uint8(3))
	f.Fuzz(func(t *testing.T, joined, forged []byte, chunkSize uint8) {
		var plaintexts []string
		for text := range bytes.SplitSeq(joined[:min(len(joined), 2*MaxContentSize)], []byte{0xff}) {
			plaintexts = append(plaintexts, string(text))
		}
		stream := slices.Concat(sealPlaintexts(plaintexts...)...)
		expected, _, _ := readStream(defaultSuite, stream, func() int { return len(stream) })
		if data, _, _ := readStream(defaultSuite, append(stream, forged...), func() int { return int(chunkSize) + 1 }); !bytes.Equal(data, expected) {
			t.Fatalf("read %q; expected %q, as from the authentic records in one chunk", data, expected)
		}
	})
}
