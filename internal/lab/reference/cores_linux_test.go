package reference

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestChildProcessStaysOnItsCores(t *testing.T) {
	cores, err := listAllowedCores()
	testutil.RequireNoError(t, err)
	var output []byte
	testutil.RequireNoError(t, runOnCores(cores[len(cores)-1:], func() (err error) {
		output, err = exec.Command("cat", "/proc/self/status").Output()
		return err
	}))
	if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", cores[len(cores)-1]); !strings.Contains(string(output), expected) {
		t.Errorf("the child's status is %s; expected %q", output, expected)
	}
}
