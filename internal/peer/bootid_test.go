package peer

import (
	"os"
	"os/exec"
	"testing"
)

func TestKernelBootIDIsEqualInTwoProcesses(t *testing.T) {
	const variableName = "HOLDFAST_TEST_PARENT_BOOT_ID"
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	bootID := getKernelBootID()
	if bootID == "" {
		t.Fatal("the boot ID is empty")
	}
	if expected := os.Getenv(variableName); expected != "" {
		if bootID != expected {
			t.Fatalf("the boot ID is %q; expected %q", bootID, expected)
		}
		return
	}
	t.Setenv(variableName, bootID)
	if output, err := exec.CommandContext(t.Context(), executable, "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Fatalf("the second process failed: %v\n%s", err, output)
	}
}
