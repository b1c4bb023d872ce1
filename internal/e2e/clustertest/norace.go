//go:build unix && !race

package clustertest

const (
	hasRaceDetector = false
	// executableVariable names a program that is already built, as the Makefile does.
	executableVariable = "HOLDFAST_TEST_EXECUTABLE"
)
