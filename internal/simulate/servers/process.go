package servers

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"syscall"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/simulate/faultserver"
	"blindcohort/internal/simulate/scenario"
)

// FaultServerCommand is the hidden command that calls [faultserver.Run]. Its arguments are the
// configuration file and the [faultserver.Options] in JSON.
const FaultServerCommand = "simulate-server"

// process is one run of a server.
type process struct {
	*localcluster.Process
	isPaused bool

	// These are nil for the plain server command.
	commands        io.Writer
	acknowledgments io.Reader
	conditions      *faultserver.Conditions // nil until the first are sent
}

// StartProcesses starts every server: with the plain server command if options is nil, and otherwise
// in a fault server. Each server's traffic goes to its own subdirectory. A positive coreCount limits
// each server's parallelism. onFailure is called as soon as a process ends by itself.
func (c *Cluster) StartProcesses(options *faultserver.Options, coreCount int, onFailure func(error)) error {
	for _, s := range c.ListServers() {
		s.mutex.Lock()
		s.newProcess = func() (*process, error) { return s.startProcess(options, coreCount) }
		s.onFailure = onFailure
		err := s.reconcileProcess()
		s.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) startProcess(options *faultserver.Options, coreCount int) (*process, error) {
	command, err := s.NewCommand()
	if err != nil {
		return nil, err
	}
	if coreCount > 0 {
		command.Env = append(command.Environ(), fmt.Sprintf("GOMAXPROCS=%d", coreCount))
	}
	p := new(process)
	if options != nil {
		own := *options
		if own.TrafficDirectory != "" {
			own.TrafficDirectory = filepath.Join(own.TrafficDirectory, s.GetName())
		}
		encoded, encodeErr := json.Marshal(own)
		command.Args = []string{command.Args[0], FaultServerCommand, s.ConfigPath, string(encoded)}
		commands, inputErr := command.StdinPipe()
		acknowledgments, outputErr := command.StdoutPipe()
		if err := errors.Join(encodeErr, inputErr, outputErr); err != nil {
			return nil, err
		}
		p.commands, p.acknowledgments = commands, acknowledgments
	}
	p.Process, err = s.Start(command)
	if err != nil {
		return nil, err
	}
	go func() {
		<-p.Done()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.collectFailure()
	}()
	return p, nil
}

// summarizeFaults returns the state that the active faults require.
func (s *Server) summarizeFaults() (isDown, isPaused bool, conditions faultserver.Conditions) {
	for _, fault := range s.faults {
		switch fault.Action {
		case scenario.ActionPause:
			isPaused = true
		case scenario.ActionSlowDisk:
			conditions.SyncLatency += fault.Latency
		case scenario.ActionSlowLink:
			conditions.BytesPerS = min(cmp.Or(conditions.BytesPerS, fault.BytesPerS), fault.BytesPerS)
		case scenario.ActionPartition:
			outage := faultserver.OutageBoth
			if fault.OneWay {
				outage = faultserver.OutageOutbound
			}
			if fault.Peer != scenario.PeerServers {
				conditions.Meters |= outage
			}
			if fault.Peer != scenario.PeerMeters {
				conditions.Servers |= outage
			}
		default:
			isDown = true
		}
	}
	conditions.Peers = map[string]faultserver.Outage{}
	for _, cut := range s.cuts {
		for _, peer := range cut.peers {
			conditions.Peers[peer.GetSelf().PeerAddress] |= cut.outage
		}
	}
	return isDown, isPaused, conditions
}

// reconcileProcess brings the process to the state that the active faults require.
func (s *Server) reconcileProcess() (err error) {
	if s.newProcess == nil {
		return nil
	}
	s.collectFailure()
	isDown, isPaused, conditions := s.summarizeFaults()
	if isDown {
		if s.process != nil {
			_ = s.process.Kill() // fails only if the process has just ended
			<-s.process.Done()
			s.process = nil
		}
		return nil
	}
	if s.process == nil {
		if s.process, err = s.newProcess(); err != nil {
			return err
		}
	}
	p := s.process
	if p.commands != nil && !reflect.DeepEqual(p.conditions, &conditions) && (!p.isPaused || !isPaused) {
		err = errors.Join(json.NewEncoder(p.commands).Encode(conditions), p.setPaused(false))
		if p.conditions = &conditions; err == nil {
			_, err = io.ReadFull(p.acknowledgments, make([]byte, 1))
		}
	}
	if err = cmp.Or(err, p.setPaused(isPaused)); err != nil {
		return fmt.Errorf("control server %s: %w", s.GetName(), err)
	}
	return nil
}

func (p *process) setPaused(isPaused bool) error {
	if isPaused == p.isPaused {
		return nil
	}
	p.isPaused = isPaused
	if isPaused {
		return p.Signal(syscall.SIGSTOP)
	}
	return p.Signal(syscall.SIGCONT)
}

// collectFailure notices a process that has ended by itself. The error quotes the end of its log,
// because a temporary cluster's directory does not outlive the run.
func (s *Server) collectFailure() {
	if s.process == nil {
		return
	}
	select {
	case <-s.process.Done():
		const quotedSize = 2000
		state, _ := s.process.Wait()
		log, _ := os.ReadFile(filepath.Join(s.Directory, localcluster.LogFileName)) // unreadable: nothing to quote
		s.failure = cmp.Or(s.failure, fmt.Errorf("server %s ended by itself (%v); its log ends with %q", s.GetName(), state, log[max(len(log)-quotedSize, 0):]))
		s.process = nil
		s.onFailure(s.failure)
	default:
	}
}

// stopProcess ends the server for good, and returns the first failure of any of its processes.
func (s *Server) stopProcess() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collectFailure()
	if p := s.process; p != nil && len(s.faults)+len(s.cuts) > 0 {
		_ = p.Kill() // a paused or partitioned server cannot shut down in order
		<-p.Done()
	} else if p != nil {
		_ = p.Stop() // a process that has not installed its signal handler yet reports the signal
	}
	s.process, s.newProcess = nil, nil
	return s.failure
}
