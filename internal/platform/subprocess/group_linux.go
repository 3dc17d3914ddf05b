package subprocess

import (
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// lowestPriority is the largest nice value.
const lowestPriority = 19

// Group is a process group that other processes of this session can join. The kernel kills its members when this
// process exits, even by SIGKILL. It is safe for concurrent use.
//
// The group's leader is a zombie. That reserves the ID before the first member exists and after the last has exited, and
// no signal to the group affects it.
type Group struct {
	id int

	mutex  sync.Mutex
	leader *exec.Cmd // nil after Close
	pipe   [2]int    // closing either end makes the other send SIGKILL to the group
}

// NewGroup returns a group without running members. leaderCommand is any program without side effects, with its
// arguments. It is killed as soon as it has started.
func NewGroup(leaderCommand []string) (*Group, error) {
	g := &Group{leader: exec.Command(leaderCommand[0], leaderCommand[1:]...)}
	if err := unix.Pipe2(g.pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create a process group: %w", err)
	}
	g.leader.SysProcAttr = NewAttributes()
	if err := g.leader.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("create a process group: %w", err), unix.Close(g.pipe[0]), unix.Close(g.pipe[1]))
	}
	g.id = g.leader.Process.Pid
	g.SendSignal(syscall.SIGKILL)
	for _, descriptor := range g.pipe { // both, because an exit closes them in no specified order
		for _, control := range [][2]int{{unix.F_SETOWN, -g.id}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(descriptor), control[0], control[1]); err != nil {
				g.Close()
				return nil, fmt.Errorf("bind process group %d to this process: %w", g.id, err)
			}
		}
	}
	return g, nil
}

// GetID returns the value for [syscall.SysProcAttr.Pgid].
func (g *Group) GetID() int { return g.id }

// SendSignal sends signal to all members.
func (g *Group) SendSignal(signal syscall.Signal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leader != nil {
		_ = unix.Kill(-g.id, signal) // cannot fail while the leader exists
	}
}

// LowerPriority gives every thread of the current members the lowest priority, which their descendants inherit.
func (g *Group) LowerPriority() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leader != nil {
		_ = unix.Setpriority(unix.PRIO_PGRP, g.id, lowestPriority) // fails only for a member of another user
	}
}

// Close kills all members and releases the ID. The other methods then have no effect.
func (g *Group) Close() {
	g.SendSignal(syscall.SIGKILL)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leader != nil {
		_ = errors.Join(unix.Close(g.pipe[0]), unix.Close(g.pipe[1]), g.leader.Wait()) // reports the kill
		g.leader = nil
	}
}
