package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// addNeedle adds a window from each half of data. It skips low-entropy windows, which would match padding.
func addNeedle(label string, data []byte) {
	for _, offset := range []int{0, max(len(data)-needleSize, 0) / 2} {
		for ; offset+needleSize <= len(data); offset++ {
			window := data[offset : offset+needleSize]
			if len(slices.Compact(slices.Sorted(slices.Values(window)))) >= 6 {
				needles[[needleSize]byte(window)] = label
				break
			}
		}
	}
}

func addVectorNeedles[T int32 | float32](label string, values []T) {
	values = values[:min(len(values), 256)]
	int8s, int16s, int64s, float64s := []int8{}, []int16{}, []int64{}, []float64{}
	for _, value := range values {
		int8s, int16s, int64s, float64s = append(int8s, int8(value)), append(int16s, int16(value)), append(int64s, int64(value)), append(float64s, float64(value))
	}
	forms := []any{values, float64s}
	if _, isInteger := any(values).([]int32); isInteger {
		forms = append(forms, int8s, int16s, int64s)
	}
	for _, form := range forms {
		for _, order := range []binary.ByteOrder{binary.BigEndian, binary.LittleEndian} {
			encoded, _ := binary.Append(nil, order, form)
			addNeedle(label, encoded)
		}
	}
	text, _ := json.Marshal(values)
	addNeedle(label, text)
	addNeedle(label, fmt.Append(nil, values))
}

func scanDirectory(directory string) {
	var prefixFilter [1 << 20]bool
	hashPrefix := func(data []byte) uint64 { return binary.LittleEndian.Uint64(data) * 0x9e3779b97f4a7c15 >> 44 }
	for needle := range needles {
		prefixFilter[hashPrefix(needle[:])] = true
	}
	requireSuccess(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		evidence["KiB scanned"] += len(data) >> 10
		for offset := 0; offset+needleSize <= len(data); offset++ {
			if prefixFilter[hashPrefix(data[offset:])] {
				if label, isFound := needles[[needleSize]byte(data[offset:])]; isFound {
					addViolation("plaintext", "%s has the %s at offset %d", path, label, offset)
				}
			}
		}
		for _, profile := range []string{"heat_pump", "rooftop_solar", "electric_vehicle", "night_shift", "storage_heater", "solar_battery", "holiday_home"} {
			if bytes.Contains(data, []byte(profile)) {
				addViolation("plaintext", "%s has the group name %s", path, profile)
			}
		}
		return err
	}))
}
