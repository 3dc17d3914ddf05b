package store

import (
	"bytes"
	"sync"
)

// Memory is a [Store] for simulated meters: it survives a simulated reboot, but not the process.
// The zero value is empty.
type Memory struct {
	mutex  sync.Mutex
	values map[string]memoryValue
}

type memoryValue struct {
	data        []byte
	isShared    bool // with other stores; data is public and is never cleared
	isTruncated bool
}

// erase must be followed by the replacement of v.
func (v memoryValue) erase() {
	if !v.isShared {
		valuePool.Release(&v.data)
	}
}

// Load implements [Store].
func (m *Memory) Load(name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.values[name].isTruncated {
		return nil, ErrTruncated
	}
	return bytes.Clone(m.values[name].data), nil
}

// Save implements [Store].
func (m *Memory) Save(name string, value []byte) error {
	m.replaceValue(name, memoryValue{data: valuePool.Clone(value)})
	return nil
}

// Truncate implements [Store].
func (m *Memory) Truncate(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous, exists := m.values[name]; exists {
		previous.erase()
		m.values[name] = memoryValue{isTruncated: true}
	}
	return nil
}

// SaveShared saves a public value without copying it, so that many stores can hold one copy. The
// caller must not modify the value afterwards.
func (m *Memory) SaveShared(name string, value []byte) {
	m.replaceValue(name, memoryValue{data: value, isShared: true})
}

func (m *Memory) replaceValue(name string, value memoryValue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.values == nil {
		m.values = make(map[string]memoryValue)
	}
	m.values[name].erase()
	m.values[name] = value
}

// Clone returns a copy, like a backup of the meter's disk.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := &Memory{values: make(map[string]memoryValue, len(m.values))}
	for name, value := range m.values {
		if !value.isShared {
			value.data = bytes.Clone(value.data)
		}
		clone.values[name] = value
	}
	return clone
}
