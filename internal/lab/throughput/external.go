package throughput

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

const (
	volumeServerCount = 3
	// masterWarmupTime is how long a new SeaweedFS master refuses some assignments.
	masterWarmupTime  = 17 * time.Second
	externalAccessKey = "throughput"
)

// startExternalProcess runs command in a new subdirectory called name, which is also its home directory.
func (s *system) startExternalProcess(role, name string, environment []string, command ...string) error {
	s.releasePorts()
	if _, err := exec.LookPath(command[0]); err != nil {
		return err
	}
	directory := filepath.Join(s.directory, name)
	if err := os.MkdirAll(filepath.Join(directory, "data"), 0o700); err != nil {
		return err
	}
	command = s.pinCommand(role, command)
	child, logPath := exec.Command(command[0], command[1:]...), directory+".log"
	child.Dir = directory
	child.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + directory, "TMPDIR=" + directory}, environment...)
	process, err := childprocess.Start(child, logPath, func(state *os.ProcessState) {
		s.options.Logger.Warn("server exited", "server", name, "state", state.String(), "log", logPath)
	})
	if err != nil {
		return err
	}
	s.processes = append(s.processes, usage.Process{Role: role, PID: process.GetPID()})
	s.stopFunctions = append(s.stopFunctions, func() { _ = process.Kill() })
	return nil
}

// startSeaweedFS runs a master, three volume servers that each store every file, a filer and the S3 gateway.
func startSeaweedFS(ctx context.Context, s *system) error {
	ports, err := s.reservePorts(2 * (volumeServerCount + 3))
	if err != nil {
		return err
	}
	// getNextAddress returns the next server's address in SeaweedFS's notation, which includes the gRPC port.
	getNextAddress := func() string { return fmt.Sprintf("%s:%d.%d", loopbackHost, ports[0], ports[1]) }
	startServer := func(role, name string, environment []string, flags ...string) (baseURL string, err error) {
		baseURL = fmt.Sprintf("http://%s:%d", loopbackHost, ports[0])
		command := []string{"weed", role, "-ip.bind=" + loopbackHost, fmt.Sprint("-port=", ports[0]), fmt.Sprint("-port.grpc=", ports[1])}
		if ports = ports[2:]; role != "s3" {
			command = append(command, "-ip="+loopbackHost)
		}
		return baseURL, s.startExternalProcess(role, name, environment, append(command, flags...)...)
	}
	masterFlag := "-master=" + getNextAddress()
	masterURL, err := startServer("master", "master", nil, "-mdir=data", "-peers=none", "-telemetry=false", "-defaultReplication=002", "-volumeSizeLimitMB=4096")
	if err != nil {
		return err
	}
	volumes := volumeEndpoint{master: requestBuilder{baseURLs: []string{masterURL}}}
	for index := range volumeServerCount {
		baseURL, err := startServer("volume", fmt.Sprint("volume-", index), nil, masterFlag, "-dir=data", "-max=64", "-preStopSeconds=0")
		if err != nil {
			return err
		}
		volumes.baseURLs = append(volumes.baseURLs, baseURL)
	}
	s.endpoints[apiNative] = volumes
	filerFlag, secretKey := "-filer="+getNextAddress(), rand.Text()
	if _, err := startServer("filer", "filer", nil, masterFlag, "-defaultStoreDir=data", "-localSocket=filer.sock"); err != nil {
		return err
	}
	s3URL, err := startServer("s3", "s3", []string{"AWS_ACCESS_KEY_ID=" + externalAccessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey},
		filerFlag, "-port.iceberg=0", "-localSocket=s3.sock", "-localFilerSocket=../filer/filer.sock")
	if err != nil {
		return err
	}
	syncutil.Sleep(ctx, masterWarmupTime)
	err = s.retryUntilReady(ctx, func(c *client) error { _, err := volumes.uploadFile(c, 0, []byte("ready")); return err })
	if err != nil {
		return err
	}
	return s.addS3Endpoint(ctx, newS3Endpoint([]string{s3URL}, externalAccessKey, secretKey))
}

// startMinIO runs one process with one drive, which is its fastest layout and stores one copy.
func startMinIO(ctx context.Context, s *system) error {
	ports, err := s.reservePorts(1)
	if err != nil {
		return err
	}
	address, secretKey := fmt.Sprintf("%s:%d", loopbackHost, ports[0]), rand.Text()
	environment := []string{
		"MINIO_ROOT_USER=" + externalAccessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_SCANNER_SPEED=slowest",
	}
	if err := s.startExternalProcess("minio", "minio", environment, "minio", "server", "--quiet", "--address", address, "data"); err != nil {
		return err
	}
	return s.addS3Endpoint(ctx, newS3Endpoint([]string{"http://" + address}, externalAccessKey, secretKey))
}
