package servers

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/faultserver"
	"blindcohort/internal/simulate/scenario"
)

// Server is one replica. It is safe for concurrent use.
type Server struct {
	*localcluster.Server
	peer control.Group

	observationMutex sync.Mutex
	observation      Observation

	mutex      sync.Mutex
	newProcess func() (*process, error) // nil unless the simulator runs the server
	process    *process                 // nil while the server is down
	faults     []*scenario.Fault
	cuts       map[int]cut // by fault index
	onFailure  func(error)
	failure    error // of a process that ended by itself
}

// cut is an outage of the links from a server to some peers.
type cut struct {
	peers  []*Server
	outage faultserver.Outage
}

// Observation is a server's last answer to a poll.
type Observation struct {
	control.ReplicaStatus
	Time        time.Time
	IsReachable bool // the latest poll was answered

	// These figures cover all of the server's processes.
	TotalCPUSeconds          float64
	TotalRequestCount        uint64
	MaxRSSBytes              int64
	TotalVerificationCount   uint64
	TotalVerificationSeconds float64
}

// GetObservation returns the server's last answer.
func (s *Server) GetObservation() Observation {
	s.observationMutex.Lock()
	defer s.observationMutex.Unlock()
	return s.observation
}

func (s *Server) recordObservation(status *control.ReplicaStatus, err error) {
	s.observationMutex.Lock()
	defer s.observationMutex.Unlock()
	o := &s.observation
	if o.IsReachable = err == nil; err != nil {
		return
	}
	if status.CPUSeconds < o.CPUSeconds || status.RequestCount < o.RequestCount || status.VerificationCount < o.VerificationCount {
		o.ReplicaStatus = control.ReplicaStatus{} // a new process
	}
	o.TotalCPUSeconds += status.CPUSeconds - o.CPUSeconds
	o.TotalRequestCount += status.RequestCount - o.RequestCount
	o.TotalVerificationCount += status.VerificationCount - o.VerificationCount
	o.TotalVerificationSeconds += status.VerificationSeconds - o.VerificationSeconds
	o.ReplicaStatus, o.Time, o.MaxRSSBytes = *status, time.Now(), max(o.MaxRSSBytes, status.PeakRSSBytes)
}

// DescribeFaults reports whether the server has a fault, and whether it has one that never ends.
func (s *Server) DescribeFaults() (isFaulty, isPermanent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.faults) > 0, slices.ContainsFunc(s.faults, func(fault *scenario.Fault) bool { return fault.Permanent })
}

// StartFault returns once fault is in effect. Faults may overlap: a server restarts when the last one
// that keeps it down has ended.
func (s *Server) StartFault(fault *scenario.Fault) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = append(s.faults, fault)
	if err := s.reconcileProcess(); err != nil {
		return err
	}
	switch fault.Action {
	case scenario.ActionPowerLoss:
		return os.RemoveAll(s.WitnessDirectory) // it is in a tmpfs in production
	case scenario.ActionEmptyDisk:
		return os.RemoveAll(s.DataDirectory)
	case scenario.ActionStaleDisk:
		return errors.Join(os.RemoveAll(s.DataDirectory), copyDirectory(s.formatSnapshotPath(fault.SnapshotRound), s.DataDirectory))
	default:
		return nil
	}
}

// EndFault lifts a fault that was passed to [Server.StartFault].
func (s *Server) EndFault(fault *scenario.Fault) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = slices.DeleteFunc(s.faults, func(other *scenario.Fault) bool { return other == fault })
	return s.reconcileProcess()
}

// SetCut sets the outage that a fault causes on the connections that the server dials to peers. A cut is no
// fault of the server itself, which can still be the target of another.
func (s *Server) SetCut(faultIndex int, peers []*Server, outage faultserver.Outage) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cuts[faultIndex] = cut{peers, outage}
	return s.reconcileProcess()
}

func (s *Server) formatSnapshotPath(round int) string {
	return filepath.Join(s.Directory, fmt.Sprintf("data.round-%d", round))
}

// SnapshotDisk keeps the data directory for a stale_disk fault whose snapshot_round is round. The
// process is paused meanwhile, so the copy is what a crash would have left.
func (s *Server) SnapshotDisk(round int) error {
	pause := &scenario.Fault{Action: scenario.ActionPause}
	return errors.Join(s.StartFault(pause), s.CopyDisk(s.formatSnapshotPath(round)), s.EndFault(pause))
}

// CopyDisk copies the data directory while the server may be changing it.
func (s *Server) CopyDisk(destination string) error {
	return copyDirectory(s.DataDirectory, destination)
}

// copyDirectory copies the regular files under source. It skips those that disappear meanwhile.
func copyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.MkdirAll(filepath.Join(destination, path), 0o700)
		default:
			err = copyFile(filepath.Join(source, path), filepath.Join(destination, path))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	output, err := os.OpenFile(destination, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}
