// Package heapimage saves a data structure, unexported fields included, at the speed of a memory copy.
//
// It is for state that can be recomputed. An image is valid only for the same type layout and processor architecture,
// which Decode checks. It cannot check what the fields mean, so the caller stores a version of its own in the structure.
// The structure must be a tree of numbers, strings, arrays, slices, maps, structs and pointers, with no recursive type;
// memory that two fields share is decoded as two copies.
// An image is the SHA-256 of the layout, the values in field order, and the CRC-32 of both.
package heapimage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"reflect"
	"runtime"
	"unsafe"
)

// Encode returns the image of *value. It panics if T contains an interface, a function or a channel.
func Encode[T any](value *T) []byte {
	image := appendValue(hashLayout(reflect.TypeFor[T]()), reflect.ValueOf(value).Elem())
	return binary.LittleEndian.AppendUint32(image, crc32.ChecksumIEEE(image))
}

// Decode returns a copy of the value that Encode was given.
func Decode[T any](image []byte) (*T, error) {
	end := len(image) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(image[:end]) != binary.LittleEndian.Uint32(image[end:]) {
		return nil, fmt.Errorf("the image of %d bytes fails its checksum", len(image))
	}
	rest, ok := bytes.CutPrefix(image[:end], hashLayout(reflect.TypeFor[T]()))
	if !ok {
		return nil, errors.New("the image was written by a program with another data layout")
	}
	value, d := new(T), decoder{rest: rest}
	if d.decodeValue(reflect.ValueOf(value).Elem()); d.hasFailed || len(d.rest) > 0 {
		return nil, errors.New("the image is malformed")
	}
	return value, nil
}

func hashLayout(root reflect.Type) []byte {
	hash := sha256.New()
	describeLayout(hash, root)
	return hash.Sum(nil)
}

func describeLayout(writer io.Writer, t reflect.Type) {
	_, _ = fmt.Fprint(writer, runtime.GOARCH, t.Kind(), t.Size(), "(") // A hash never fails.
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			_, _ = io.WriteString(writer, field.Name)
			describeLayout(writer, field.Type)
		}
	case reflect.Map:
		describeLayout(writer, t.Key())
		describeLayout(writer, t.Elem())
	case reflect.Array, reflect.Slice, reflect.Pointer:
		describeLayout(writer, t.Elem())
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer:
		panic(fmt.Sprintf("heapimage cannot save a value of type %v", t))
	default:
	}
	_, _ = io.WriteString(writer, ")")
}

// isFlat reports whether a type has no pointers.
func isFlat(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			if !isFlat(field.Type) {
				return false
			}
		}
	case reflect.Array:
		return isFlat(t.Elem())
	case reflect.String, reflect.Slice, reflect.Map, reflect.Pointer:
		return false
	default:
	}
	return true
}

// getMemory returns the bytes of an addressable flat value, or of a slice's flat elements, and otherwise false.
func getMemory(value reflect.Value) ([]byte, bool) {
	switch t := value.Type(); {
	case isFlat(t):
		return unsafe.Slice((*byte)(value.Addr().UnsafePointer()), t.Size()), true
	case t.Kind() == reflect.Slice && isFlat(t.Elem()):
		return unsafe.Slice((*byte)(value.UnsafePointer()), value.Len()*int(t.Elem().Size())), true
	}
	return nil, false
}

// visitParts calls visit with each field, element or target of an addressable value, in a form that can be set.
func visitParts(value reflect.Value, visit func(reflect.Value)) {
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			visit(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem())
		}
	case reflect.Pointer:
		visit(value.Elem())
	default:
		for index := range value.Len() {
			visit(value.Index(index))
		}
	}
}

// appendValue starts a pointer, slice or map with 0 if it is nil, and otherwise with its length plus 1.
func appendValue(image []byte, value reflect.Value) []byte {
	switch kind := value.Kind(); kind {
	case reflect.String:
		return append(binary.AppendUvarint(image, uint64(value.Len())), value.String()...)
	case reflect.Pointer, reflect.Slice, reflect.Map:
		if value.IsNil() {
			return append(image, 0)
		}
		length := 0
		if kind != reflect.Pointer {
			length = value.Len()
		}
		image = binary.AppendUvarint(image, uint64(length)+1)
	default:
	}
	if memory, ok := getMemory(value); ok {
		return append(image, memory...)
	}
	if value.Kind() != reflect.Map {
		visitParts(value, func(part reflect.Value) { image = appendValue(image, part) })
		return image
	}
	key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
	for entry := value.MapRange(); entry.Next(); {
		key.SetIterKey(entry)
		element.SetIterValue(entry)
		image = appendValue(appendValue(image, key), element)
	}
	return image
}

type decoder struct {
	rest      []byte
	hasFailed bool
}

func (d *decoder) takeBytes(count int) (taken []byte) {
	if d.hasFailed = d.hasFailed || count > len(d.rest); !d.hasFailed {
		taken, d.rest = d.rest[:count], d.rest[count:]
	}
	return taken
}

// takeLength fails for a length that the rest of the image cannot hold.
func (d *decoder) takeLength() int {
	length, size := binary.Uvarint(d.rest)
	if d.hasFailed = d.hasFailed || size <= 0 || length > uint64(len(d.rest)); d.hasFailed {
		return 0
	}
	d.rest = d.rest[size:]
	return int(length)
}

// decodeValue fills a zero value.
func (d *decoder) decodeValue(value reflect.Value) {
	switch t := value.Type(); t.Kind() {
	case reflect.String:
		value.SetString(string(d.takeBytes(d.takeLength())))
		return
	case reflect.Pointer, reflect.Slice, reflect.Map:
		switch length := d.takeLength() - 1; {
		case length < 0:
			return
		case t.Kind() == reflect.Map:
			d.decodeMap(value, length)
			return
		case t.Kind() == reflect.Slice:
			value.Set(reflect.MakeSlice(t, length, length))
		default:
			value.Set(reflect.New(t.Elem()))
		}
	default:
	}
	if memory, ok := getMemory(value); ok {
		copy(memory, d.takeBytes(len(memory)))
	} else {
		visitParts(value, d.decodeValue)
	}
}

func (d *decoder) decodeMap(value reflect.Value, length int) {
	value.Set(reflect.MakeMapWithSize(value.Type(), length))
	for range length {
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		d.decodeValue(key)
		d.decodeValue(element)
		value.SetMapIndex(key, element)
	}
}
