package daily

import "blindcohort/internal/protocol/wire"

// decodeVersion1Records reads the records of format version 1, which is a list of 4-byte days of weather.
func (s *Series) decodeVersion1Records(c *wire.Codec) {
	var records [][4]byte
	s.RecordSize = 4
	wire.ListFunc(c, &records, func(c *wire.Codec, record *[4]byte) {
		c.Fixed(record[:])
		s.Records = append(s.Records, record[:]...)
	})
}
