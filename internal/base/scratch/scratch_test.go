package scratch

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const valueBytes, rowCount = 4096, 3 * maxMemoryBytes / 4096

func makeRow(index int) (key string, value []byte) {
	key = fmt.Sprintf("%08d", index)
	return key, bytes.Repeat([]byte(key), valueBytes/len(key))
}

func fillTable(t *testing.T, temporaryDirectory string) *Table {
	t.Setenv("TMPDIR", temporaryDirectory)
	t.Setenv("TMP", temporaryDirectory)
	table := &Table{}
	for index := rowCount - 1; index >= 0; index-- {
		table.Set(makeRow(index))
	}
	return table
}

func TestLargeTableMovesToDiskAndLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	table, index := fillTable(t, directory), 1
	firstKey, _ := makeRow(index)
	for key, value := range table.Scan(firstKey) {
		if expectedKey, expected := makeRow(index); key != expectedKey || !bytes.Equal(value, expected) || !bytes.Equal(table.Get(key), expected) {
			t.Fatalf("row %d has the key %q, or another value", index, key)
		}
		index++
	}
	testutil.RequireNoError(t, table.GetError())
	if index != rowCount || table.Get("absent") != nil || filepath.Dir(table.directory) != directory {
		t.Errorf("the table in %q has %d rows; expected %d in %s", table.directory, index, rowCount, directory)
	}
	testutil.RequireNoError(t, table.Close())
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory has %v, %v; expected nothing", entries, err)
	}
}

func TestTableWithoutDirectoryNamesTheSetting(t *testing.T) {
	table := fillTable(t, filepath.Join(t.TempDir(), "absent"))
	if err := table.GetError(); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("the error is %v; expected one that names TMPDIR", err)
	}
	testutil.RequireNoError(t, table.Close())
}
