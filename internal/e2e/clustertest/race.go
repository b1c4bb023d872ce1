//go:build unix && race

package clustertest

const (
	hasRaceDetector = true
	// executableVariable names a program that is already built, as the Makefile does.
	executableVariable = "HOLDFAST_TEST_RACE_EXECUTABLE"
)
