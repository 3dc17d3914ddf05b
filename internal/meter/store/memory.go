package store

import (
	"maps"
	"sync"
)

// Memory is a [Store] for simulated meters: it survives a simulated reboot, but not the process.
// The zero value is empty.
type Memory struct {
	mutex  sync.Mutex
	values map[string][]byte
}

// Load implements [Store].
func (m *Memory) Load(name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.values[name], nil
}

// Save implements [Store].
func (m *Memory) Save(name string, value []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.values == nil {
		m.values = make(map[string][]byte)
	}
	m.values[name] = value
	return nil
}

// Clone returns a copy, like a backup of the meter's disk.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{values: maps.Clone(m.values)}
}
