package csvfile

import (
	"strings"
	"time"
)

// scanner is the unread part of a timestamp.
type scanner string

func (s *scanner) scanWhile(isAccepted func(byte) bool) string {
	length := 0
	for length < len(*s) && isAccepted((*s)[length]) {
		length++
	}
	prefix := string((*s)[:length])
	*s = (*s)[length:]
	return prefix
}

func (s *scanner) scanDigits() string {
	return s.scanWhile(isDigit)
}

// skipAny removes and returns a prefix of the characters, which must not be digits.
func (s *scanner) skipAny(characters string) string {
	return s.scanWhile(func(b byte) bool { return !isDigit(b) && strings.IndexByte(characters, b) >= 0 })
}

// skipPrefix removes prefix, in any letter case, and reports whether it was there.
func (s *scanner) skipPrefix(prefix string) bool {
	isPresent := len(*s) >= len(prefix) && (prefix == "" || (*s)[0]|0x20 == prefix[0]|0x20) && strings.EqualFold(string((*s)[:len(prefix)]), prefix)
	if isPresent {
		*s = (*s)[len(prefix):]
	}
	return isPresent
}

// scanDateField reads a number or an English month name. It returns 0 if there is neither.
func (s *scanner) scanDateField() (value int, isMonthName bool) {
	if digits := s.scanDigits(); digits != "" {
		return parseDigits(digits[:min(len(digits), 5)]), false
	}
	name := s.scanWhile(isLetter)
	for month := time.January; month <= time.December; month++ {
		if full := scanner(month.String()); len(name) >= 3 && full.skipPrefix(name) {
			return int(month), true
		}
	}
	return 0, false
}

func (s *scanner) skipWeekday() {
	if *s == "" || isDigit((*s)[0]) {
		return
	}
	remainder := *s
	name := remainder.scanWhile(isLetter)
	for day := time.Sunday; day <= time.Saturday && len(name) >= 3; day++ {
		if full := scanner(day.String()); full.skipPrefix(name) {
			remainder.skipAny("., ")
			*s = remainder
		}
	}
}

// scanClock reads H:MM[:SS[.F]] [AM|PM], H AM|PM, HhMM or HHMM[SS]. 24:00 is the end of the day. It
// returns the nearest minute and the remainder.
func (s *scanner) scanClock() (minuteOfDay int32, remainderSeconds int8, isValid bool) {
	hours, minutes, seconds := s.scanDigits(), "", "00"
	switch {
	case len(hours) == 4:
		hours, minutes = hours[:2], hours[2:]
	case len(hours) == 6:
		hours, minutes, seconds = hours[:2], hours[2:4], hours[4:]
	case s.skipPrefix(":"), s.skipPrefix("h"):
		if minutes = s.scanDigits(); s.skipPrefix(":") {
			if seconds = s.scanDigits(); s.skipAny(".,") != "" {
				s.scanDigits()
			}
		}
	}
	s.skipAny(" ")
	s.skipPrefix("\u202f")
	isAfternoon := s.skipPrefix("PM")
	isTwelveHour := isAfternoon || s.skipPrefix("AM")
	if isTwelveHour && minutes == "" {
		minutes = "00"
	}
	if hours == "" || len(hours) > 2 || len(minutes) != 2 || len(seconds) != 2 {
		return 0, 0, false
	}
	hour, minute, second := parseDigits(hours), parseDigits(minutes), parseDigits(seconds)
	if isTwelveHour {
		if hour > 12 {
			return 0, 0, false
		}
		if hour %= 12; isAfternoon {
			hour += 12
		}
	}
	total := hour*60 + minute + (second+30)/60
	return int32(total), int8((second+30)%60 - 30), minute < 60 && second < 60 && total <= minutesPerDay
}

// scanOffset reads Z, UTC or GMT, or a signed HH, HHMM or HH:MM, or both.
func (s *scanner) scanOffset() (minutes int16, isValid bool) {
	if (s.skipPrefix("Z") || s.skipPrefix("UTC") || s.skipPrefix("GMT")) && *s == "" {
		return 0, true
	}
	sign, hours, remainder := s.skipAny("+-"), s.scanDigits(), "00"
	if len(hours) == 4 {
		hours, remainder = hours[:2], hours[2:]
	} else if s.skipPrefix(":") {
		remainder = s.scanDigits()
	}
	if len(sign) != 1 || hours == "" || len(hours) > 2 || len(remainder) != 2 {
		return 0, false
	}
	minutes = int16(parseDigits(hours)*60 + parseDigits(remainder))
	isValid = minutes <= 14*60 && remainder < "60"
	if sign == "-" {
		minutes = -minutes
	}
	return minutes, isValid
}

func isLetter(b byte) bool {
	return b|0x20 >= 'a' && b|0x20 <= 'z'
}

func isDigit(b byte) bool {
	return b >= '0' && b <= '9'
}

// parseDigits converts at most nine decimal digits.
func parseDigits(digits string) (value int) {
	for index := range len(digits) {
		value = value*10 + int(digits[index]-'0')
	}
	return value
}
