package simulate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/simulate/load"
)

// LoadCommand is the hidden command that calls [load.Serve] on its standard input and output. Its
// argument is the [load.Options] in JSON.
const LoadCommand = "simulate-load"

const (
	// maxMetersPerProcess leaves a meter three sockets under the usual limit of 20,000 descriptors.
	maxMetersPerProcess = 6000
	// coresPerProcess keeps the runtime's and the process's locks uncontended on a large machine.
	coresPerProcess     = 4
	minMetersPerProcess = 250
)

// countLoadProcesses returns how many load processes each machine runs.
func (s *simulation) countLoadProcesses() int {
	meterCount := s.scenario.ScaleToSample(slices.Max(s.scenario.OnlineCount)) / max(s.MachineCount, 1)
	return max(1+meterCount/maxMetersPerProcess, min(runtime.NumCPU()/coresPerProcess, meterCount/minMetersPerProcess))
}

// startLoads starts this machine's load processes, waits for those of the others, and configures all of
// them. The caller must call stop even after an error.
func (s *simulation) startLoads(ctx context.Context) (stop func(), err error) {
	streams, err := startLoadProcesses(s.directory, s.HistoryDirectory, s.countLoadProcesses())
	if err == nil && s.MachineCount > 1 {
		var remote []io.ReadWriteCloser
		remote, err = s.acceptMachines(ctx)
		streams = append(streams, remote...)
	}
	for _, stream := range streams {
		s.loads = append(s.loads, load.NewClient(stream))
	}
	stop = func() { _ = s.callLoads(func(_ int, client *load.Client) error { return client.Close() }) }
	if err != nil {
		return stop, err
	}
	return stop, s.callLoads(func(index int, client *load.Client) error {
		return client.Configure(ctx, load.Setup{ScenarioText: s.ScenarioText, Index: index, ProcessCount: len(s.loads), Directory: s.cluster.GetDirectory()})
	})
}

// callLoads calls all load processes at the same time.
func (s *simulation) callLoads(call func(index int, client *load.Client) error) error {
	var calls errgroup.Group
	for index, client := range s.loads {
		calls.Go(func() error { return call(index, client) })
	}
	return calls.Wait()
}

// loadProcess is the stream to a load process on this machine.
type loadProcess struct {
	io.Reader
	io.Writer
	stop func() error
}

// Close ends the process and waits for it.
func (p *loadProcess) Close() error { return p.stop() }

// startLoadProcesses divides this machine among processCount processes. After an error it returns those
// that did start.
func startLoadProcesses(clusterDirectory, historyDirectory string, processCount int) (streams []io.ReadWriteCloser, err error) {
	executable, executableErr := os.Executable()
	options, encodeErr := json.Marshal(load.Options{
		AuthorityDirectory: filepath.Join(clusterDirectory, localcluster.AuthorityDirectoryName),
		HistoryDirectory:   historyDirectory,
		CoreCount:          (runtime.NumCPU() + processCount - 1) / processCount,
		MemoryLimit:        getAvailableMemory() / 3 * 2 / int64(processCount),
	})
	if err := cmp.Or(executableErr, encodeErr); err != nil {
		return nil, err
	}
	for range processCount {
		command := exec.CommandContext(context.Background(), executable, LoadCommand, string(options))
		command.Stderr, command.SysProcAttr = os.Stderr, subprocess.NewAttributes()
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err = errors.Join(inputErr, outputErr); err == nil {
			err = subprocess.Start(command)
		}
		if err != nil {
			return streams, fmt.Errorf("start a load process: %w", err)
		}
		streams = append(streams, &loadProcess{output, input, sync.OnceValue(func() error {
			// The process exits at the end of its input, unless it is stuck in a call.
			timer := time.AfterFunc(5*time.Second, func() { _ = command.Process.Kill() })
			defer timer.Stop()
			return errors.Join(input.Close(), command.Wait())
		})})
	}
	return streams, nil
}
