package readings

import (
	"iter"
	"slices"
)

// period holds the samples that start first and end last. The zero value is empty.
type period struct {
	first, last sample
}

func (p *period) isEmpty() bool {
	return p.first.minute == 0
}

func (p *period) extend(s sample) {
	if p.isEmpty() || s.minute < p.first.minute {
		p.first = s
	}
	if s.getEndMinute() > p.last.getEndMinute() {
		p.last = s
	}
}

func (p *period) contains(s sample) bool {
	return s.minute >= p.first.minute && s.minute < p.last.getEndMinute()
}

// findPeriod returns the period of the samples that have a value. The samples are sorted.
func (m *meter) findPeriod() (p period) {
	for _, ch := range m.channels {
		for _, samples := range []iter.Seq2[int, sample]{slices.All(ch.samples), slices.Backward(ch.samples)} {
			for _, s := range samples {
				if !s.isMissing() {
					p.extend(s)
					break
				}
			}
		}
	}
	return p
}
