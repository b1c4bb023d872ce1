package childprocess

import (
	"io"
	"os"
	"strings"
)

const logTailBytes = 1024

// ReadLogTail returns the last complete lines of a log file, or the reason why it cannot.
func ReadLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	offset, _ := file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	data, err := io.ReadAll(io.LimitReader(file, logTailBytes))
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(data))
	if _, completeLines, ok := strings.Cut(tail, "\n"); ok && offset > 0 {
		return completeLines
	}
	return tail
}
