package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

// recoveredLinePattern matches a line of formatRecoveredFile, and every prefix of one.
var recoveredLinePattern = regexp.MustCompile(`^(-|[0-9a-f]{0,64}|(-|[0-9a-f]{64}) (\d*|\d+ [0-9a-f]*))\r?\n?$`)

// recoveredFileList is the file of --file-list. It gets each line once, however many runs report it.
type recoveredFileList struct {
	file  *os.File
	lines map[string]bool
}

func openRecoveredFileList(path string) (*recoveredFileList, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	list := &recoveredFileList{file, map[string]bool{}}
	if err := list.readLines(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return list, nil
}

// readLines refuses a file with other content, and ends a last line that a full disk has truncated.
// A pipe or a terminal has no earlier lines.
func (l *recoveredFileList) readLines(path string) error {
	if info, err := l.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	for reader := bufio.NewReader(input); ; {
		data, err := reader.ReadSlice('\n')
		line := string(data)
		switch {
		case !recoveredLinePattern.MatchString(line), errors.Is(err, bufio.ErrBufferFull):
			return fmt.Errorf("%s is not a list of recovered files; expected a new file, or the list of an earlier run", path)
		case err == nil:
			l.lines[strings.TrimSpace(line)] = true
		case !errors.Is(err, io.EOF):
			return err
		case line == "":
			return nil
		default:
			l.lines[strings.TrimSpace(line)] = true
			_, err = l.file.WriteString("\n")
			return err
		}
	}
}

func (l *recoveredFileList) addFile(file operator.RecoveredFile) error {
	line := formatRecoveredFile(file)
	if l.lines[strings.TrimSpace(line)] {
		return nil
	}
	l.lines[strings.TrimSpace(line)] = true
	if _, err := l.file.WriteString(line); err != nil {
		return fmt.Errorf("--file-list: %w", err)
	}
	return nil
}
