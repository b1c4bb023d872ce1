package peer

import (
	"debug/elf"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// listReadOnlySegments returns the program's code and constants, whose pages always equal the file's. It returns none for a
// position-independent program, whose addresses are not those of the file.
var listReadOnlySegments = sync.OnceValue(func() (segments []elf.ProgHeader) {
	file, err := elf.Open("/proc/self/exe")
	if err != nil {
		return nil
	}
	defer file.Close()
	for _, segment := range file.Progs {
		if file.Type == elf.ET_EXEC && segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W == 0 {
			segments = append(segments, segment.ProgHeader)
		}
	}
	return segments
})

// unmapProgram leaves the pages of those segments to the page cache. Their next use reads the disk only if the system has
// needed the memory.
func unmapProgram() {
	pageMask := uint64(os.Getpagesize() - 1)
	for _, segment := range listReadOnlySegments() {
		// A partial page may be shared with a writable segment.
		start, end := (segment.Vaddr+pageMask)&^pageMask, (segment.Vaddr+segment.Filesz)&^pageMask
		if start < end {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(start), uintptr(end-start), unix.MADV_DONTNEED) // A failure leaves them mapped.
		}
	}
}
