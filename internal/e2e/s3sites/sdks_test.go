//go:build unix

package s3sites

import (
	"os/exec"
)

func testRubySDK(s site) { s.runScript("testdata/mastodon.rb", "ruby", "-e", `require "aws-sdk-s3"`) }

// testJavaScriptSDK finds its packages through NODE_PATH.
func testJavaScriptSDK(s site) {
	s.runScript("testdata/peertube.cjs", "node", "-e", `require("@aws-sdk/lib-storage")`)
}

// runScript gives a script a public bucket. It skips the test if the interpreter fails with probeArguments.
func (s site) runScript(path, interpreter string, probeArguments ...string) {
	if output, err := exec.CommandContext(s.T.Context(), interpreter, probeArguments...).CombinedOutput(); err != nil {
		s.T.Skipf("%s or its SDK is not installed: %v: %.200s", interpreter, err, output)
	}
	s.setBucket("--public-read")
	access := s.Manifest().S3
	if output, err := exec.CommandContext(s.T.Context(), interpreter, path, access.Endpoints[0], *s.bucket, access.AccessKey, access.SecretKey).CombinedOutput(); err != nil {
		s.T.Fatalf("%s returned %v: %s", path, err, output)
	}
}
