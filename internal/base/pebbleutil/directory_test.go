package pebbleutil

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestCreatedDirectoriesSurvivePowerLoss(t *testing.T) {
	for _, path := range []string{"/first/second/third", "first/second/third"} {
		filesystem := vfs.NewCrashableMem()
		testutil.RequireNoError(t, CreateDirectory(filesystem, path))
		_, err := filesystem.CrashClone(vfs.CrashCloneCfg{}).Stat(path)
		testutil.RequireNoError(t, err)
	}
}
