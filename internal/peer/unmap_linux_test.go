package peer

import (
	"debug/elf"
	"reflect"
	"slices"
	"testing"
)

var writableValue = 1

func TestUnmappingCoversCodeAndKeepsVariables(t *testing.T) {
	isUnmapped := func(pointer any) bool {
		address := uint64(reflect.ValueOf(pointer).Pointer())
		return slices.ContainsFunc(listReadOnlySegments(), func(segment elf.ProgHeader) bool {
			return address >= segment.Vaddr && address < segment.Vaddr+segment.Filesz
		})
	}
	writableValue = 2
	unmapProgram()
	if !isUnmapped(unmapProgram) || isUnmapped(&writableValue) || writableValue != 2 {
		t.Errorf("the segments are %+v, and the variable is %d; expected the code without the variables, and 2", listReadOnlySegments(), writableValue)
	}
}
