//go:build unix

package e2e

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"image"
	"image/png"
	"io/fs"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func requirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			testutil.ReportMissingPrerequisite(t, err)
		}
	}
}

// runProgram returns the standard output of a command that sees only environment and PATH.
func runProgram(t *testing.T, environment []string, command ...string) []byte {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	var standardError bytes.Buffer
	process := exec.CommandContext(ctx, command[0], command[1:]...)
	process.Env, process.Stderr = append(slices.Clone(environment), "PATH="+os.Getenv("PATH")), &standardError
	output, err := process.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s", command, err, &standardError)
	}
	return output
}

// restartGatewayWithTLS returns the path of the certificate that gateway 1 then serves.
func (c *s3Cluster) restartGatewayWithTLS() (certificatePath string) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	certificate, directory := server.TLS.Certificates[0], c.T.TempDir()
	certificatePath, keyPath := filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem")
	c.Require(os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	key := mustSucceed(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))(c.T)
	c.Require(os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	nodes := c.Manifest().Nodes
	command := nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == "gateway-1" })].Command
	c.Require(c.KillNode("gateway-1"))
	gateway := exec.CommandContext(c.T.Context(), command[0], append(command[1:], "--tls-certificate-file="+certificatePath, "--tls-key-file="+keyPath)...)
	c.Require(gateway.Start())
	c.T.Cleanup(func() { _ = gateway.Wait() }) // The test's context has killed it.
	c.WaitUntil(func() error {
		response, err := server.Client().Get(strings.Replace(c.Manifest().Gateways[1], "http:", "https:", 1) + "/healthz")
		if err == nil && response.Body.Close() == nil && response.StatusCode != 200 {
			return fmt.Errorf("/healthz answers %s", response.Status)
		}
		return err
	})
	return certificatePath
}

func TestS3CommandLineClients(t *testing.T) {
	requirePrograms(t, "aws", "rclone")
	c, source := startS3Cluster(t, nil), t.TempDir()
	certificatePath, large := c.restartGatewayWithTLS(), clustertest.MakeContent(17<<20)
	for name, content := range map[string][]byte{"large": large, "empty": nil, "a b+c%é 😀.txt": []byte("text")} {
		c.Require(os.WriteFile(filepath.Join(source, name), content, 0o600))
	}
	for scheme, endpoint := range map[string]string{"http": c.access.Endpoints[0], "https": strings.Replace(c.access.Endpoints[1], "http:", "https:", 1)} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			environment := []string{
				"HOME=" + t.TempDir(), "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=" + clustertest.S3Region,
				"AWS_ACCESS_KEY_ID=" + c.access.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.access.SecretKey,
				"RCLONE_CA_CERT=" + certificatePath, "RCLONE_CONFIG_H_TYPE=s3", "RCLONE_CONFIG_H_PROVIDER=Other", "RCLONE_CONFIG_H_REGION=" + clustertest.S3Region,
				"RCLONE_CONFIG_H_ENDPOINT=" + endpoint, "RCLONE_CONFIG_H_ACCESS_KEY_ID=" + c.access.AccessKey, "RCLONE_CONFIG_H_SECRET_ACCESS_KEY=" + c.access.SecretKey,
			}
			runAWS := func(arguments ...string) []byte {
				return runProgram(t, environment, append([]string{"aws", "--endpoint-url", endpoint, "--ca-bundle", certificatePath, "s3"}, arguments...)...)
			}
			runRclone := func(arguments ...string) []byte {
				return runProgram(t, environment, append([]string{"rclone"}, arguments...)...)
			}
			runRclone("sync", source, "h:"+scheme+"/rclone")
			runRclone("touch", "h:"+scheme+"/rclone/empty")
			runRclone("move", "h:"+scheme+"/rclone", "h:"+scheme+"/moved")
			runRclone("check", source, "h:"+scheme+"/moved")
			runAWS("sync", source, "s3://"+scheme+"/aws")
			runRclone("check", "--download", source, "h:"+scheme+"/aws")
			runAWS("mv", "s3://"+scheme+"/aws/large", "s3://"+scheme+"/renamed")
			for _, key := range []string{"renamed", "moved/large"} {
				if !bytes.Equal(runAWS("cp", "s3://"+scheme+"/"+key, "-"), large) {
					t.Errorf("%s has wrong bytes", key)
				}
			}
			runAWS("rb", "--force", "s3://"+scheme)
			if listing := runRclone("lsd", "h:"); bytes.Contains(listing, []byte(" "+scheme+"\n")) {
				t.Errorf("the deleted bucket is listed: %s", listing)
			}
		})
	}
}

// findManualCommands returns the shell block of docs/applications.md that has marker.
func findManualCommands(t *testing.T, marker string) string {
	for _, block := range strings.Split(string(mustSucceed(fs.ReadFile(repository, "docs/applications.md"))(t)), "```") {
		if commands, isShell := strings.CutPrefix(block, "sh\n"); isShell && strings.Contains(commands, marker) {
			return commands
		}
	}
	t.Fatalf("no shell block of docs/applications.md has %q", marker)
	return ""
}

func TestManualMigrationCopiesOrNamesEveryKey(t *testing.T) {
	requirePrograms(t, "aws", "rclone", "diff")
	c, home := startS3Cluster(t, nil), t.TempDir()
	endpoint, profiles := c.access.Endpoints[0], ""
	environment := []string{
		"HOME=" + home, "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=" + clustertest.S3Region,
		"AWS_SHARED_CREDENTIALS_FILE=" + filepath.Join(home, "credentials"), "SOURCE_ENDPOINT=" + endpoint, "S3_ENDPOINT=" + endpoint,
	}
	for _, side := range []string{"source", "holdfast"} {
		profiles += fmt.Sprintf("[%s]\naws_access_key_id=%s\naws_secret_access_key=%s\n", side, c.access.AccessKey, c.access.SecretKey)
		for _, setting := range []string{
			"TYPE=s3", "PROVIDER=Other", "REGION=" + clustertest.S3Region, "ENDPOINT=" + endpoint,
			"ACCESS_KEY_ID=" + c.access.AccessKey, "SECRET_ACCESS_KEY=" + c.access.SecretKey,
		} {
			environment = append(environment, "RCLONE_CONFIG_"+strings.ToUpper(side)+"_"+setting)
		}
	}
	c.Require(os.WriteFile(filepath.Join(home, "credentials"), []byte(profiles), 0o600))
	// One cluster is both sides, so the source gets another bucket.
	runCommands := func(marker, ending string) string {
		commands := strings.Replace(strings.ReplaceAll(findManualCommands(t, marker), "source:photos", "source:"+*s3Bucket), "--bucket photos", "--bucket "+*s3Bucket, 1)
		return string(runProgram(t, environment, "sh", "-ec", "cd\n"+strings.TrimSpace(commands)+ending))
	}
	const printFailure = ` || echo "exit code $?"`

	c.putObject("empty/", "application/x-directory", nil)
	for _, key := range []string{"plain.jpg", "caf\u00e9/pc.jpg", "cafe\u0301/mac.jpg"} {
		c.putObject(key, "image/jpeg", []byte(key))
	}
	runCommands("source:photos", "")
	if output := runCommands("source.json", printFailure); output != "" {
		t.Errorf("the comparison printed %q after the copy of ordinary keys; expected nothing", output)
	}

	unusualKeys := []string{"1998//a.jpg", "/uploads/b.jpg", "./c.jpg"}
	for _, key := range unusualKeys {
		c.putObject(key, "image/jpeg", []byte(key))
	}
	// The copy is not repeated, so these keys are missing with any version of rclone.
	output := runCommands("source.json", printFailure)
	for _, expected := range append(unusualKeys, "exit code 1") {
		if !strings.Contains(output, expected) {
			t.Errorf("the comparison printed %q; expected it to have %q", output, expected)
		}
	}
}

func TestS3PresignedLinksInBrowser(t *testing.T) {
	requirePrograms(t, "chromium")
	c := startS3Cluster(t, nil)
	browser, cancel := context.WithTimeout(startBrowser(t), 2*clustertest.WaitTimeout)
	defer cancel()
	openObject := func(contentType string, content []byte) {
		c.putObject("shown", contentType, content)
		link := mustSucceed(s3.NewPresignClient(c.clients[1]).PresignGetObject(t.Context(), &s3.GetObjectInput{
			Bucket: s3Bucket, Key: new("shown"), ResponseCacheControl: new("no-store"),
		}))(t)
		for _, address := range []string{"about:blank", link.URL} {
			mustSucceed(chromedp.Run(browser, chromedp.Navigate(address)))(t)
		}
	}
	waitForValue := func(expression, expected string) {
		t.Helper()
		c.WaitUntil(func() error {
			if actual, err := chromedp.Run(browser, chromedp.Evaluate[string]("String("+expression+")")); err != nil || actual != expected {
				return fmt.Errorf("%s is %q (error: %v); expected %q", expression, actual, err, expected)
			}
			return nil
		})
	}
	const page = `<svg xmlns="http://www.w3.org/2000/svg"><text id="state">static</text><script>document.getElementById("state").textContent = "ran"</script></svg>`
	for _, contentType := range []string{"text/html", "image/svg+xml", "video/webm;a=b, text/html"} {
		openObject(contentType, []byte(page))
		waitForValue(`[document.getElementById("state").textContent, origin]`, "static,null")
	}
	var photo bytes.Buffer
	c.Require(png.Encode(&photo, image.NewGray(image.Rect(0, 0, 123, 45))))
	openObject("image/png", photo.Bytes())
	waitForValue(`document.images[0].naturalWidth`, "123")
	t.Run("video", func(t *testing.T) {
		requirePrograms(t, "ffmpeg")
		path := filepath.Join(t.TempDir(), "video.webm")
		runProgram(t, nil, "ffmpeg", "-f", "lavfi", "-i", "testsrc=duration=60:size=160x120:rate=5", "-c:v", "libvpx", "-deadline", "realtime", path)
		openObject("video/webm", mustSucceed(os.ReadFile(path))(t))
		waitForValue(`(video = document.querySelector("video"), video.pause(), video.seekable.end(0))`, "60")
		waitForValue(`video.currentTime = 50`, "50")
		waitForValue(`[video.currentTime, video.seeking, video.readyState >= 2]`, "50,false,true")
	})
}
