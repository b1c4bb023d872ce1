package client_test

import (
	"flag"
	"testing"
)

var runExamples = flag.Bool("examples", false, "run the examples against HOLDFAST_GATEWAY, where they write to the bucket 'examples'")

// TestExamples is run, and its output checked, by a test of internal/e2e.
func TestExamples(t *testing.T) {
	if !*runExamples {
		t.Skip("the examples need a cluster; pass -examples")
	}
	Example()
	ExampleClient_PutObject()
	ExampleClient_ListObjects()
	ExampleClient_CreateLink()
}
