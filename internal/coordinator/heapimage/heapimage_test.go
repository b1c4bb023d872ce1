package heapimage

import (
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"
)

type point struct {
	isSet   bool
	weights [3]float32
}

type sample struct {
	name          string
	points, empty []point
	absent        []point
	names         [2][]string
	byKey         map[[2]int32][]point
	next, none    *point
}

func newSample() *sample {
	points := []point{{true, [3]float32{1, 2, 3}}, {}}
	return &sample{
		name: "é", points: points, empty: []point{}, names: [2][]string{{"a", ""}, nil},
		byKey: map[[2]int32][]point{{1, 2}: points, {3, 4}: nil}, next: &point{isSet: true}, absent: nil, none: nil,
	}
}

func TestRoundTrip(t *testing.T) {
	for _, expected := range []*sample{newSample(), {}} {
		if actual, err := Decode[sample](Encode(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Decode returned %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestDamageIsDetected(t *testing.T) {
	image := Encode(newSample())
	for index := range image {
		damaged := slices.Clone(image)
		damaged[index] ^= 1
		if _, err := Decode[sample](damaged); err == nil {
			t.Errorf("a flipped bit in byte %d was accepted", index)
		}
		if _, err := Decode[sample](image[:index]); err == nil {
			t.Errorf("the first %d bytes were accepted", index)
		}
	}
}

func TestOtherLayoutIsRefused(t *testing.T) {
	image := Encode(&struct{ first, second int32 }{1, 2})
	if _, err := Decode[struct{ second, first int32 }](image); err == nil || !strings.Contains(err.Error(), "layout") {
		t.Errorf("Decode returned %v; expected an error about the layout", err)
	}
}

func FuzzDecode(f *testing.F) {
	image, layout := Encode(newSample()), hashLayout(reflect.TypeFor[sample]())
	f.Add(image[len(layout) : len(image)-crc32.Size])
	f.Fuzz(func(t *testing.T, values []byte) {
		image := slices.Concat(layout, values)
		if value, err := Decode[sample](binary.LittleEndian.AppendUint32(image, crc32.ChecksumIEEE(image))); err == nil {
			if _, err := Decode[sample](Encode(value)); err != nil {
				t.Errorf("the image of a decoded value fails: %v", err)
			}
		}
	})
}
