package readings

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"blindcohort/internal/csvfile"
)

// Normalized column names that need no option, in order of preference.
var (
	meterColumnNames = []string{
		"meterid", "lclid", "nmi", "mpan", "prm", "ean", "eancode", "meternumber", "meter", "householdid",
		"household", "homeid", "customerid", "customer", "id", "cups", "pod", "mprn",
	}
	startColumnNames = []string{
		"intervalstart", "start", "starttime", "startdatetime", "periodstart", "hourstart", "from", "fromtime",
		"timestamp", "tstp", "datetime", "readingdatetime", "moment", "time", "zeitstempel", "zeit", "uhrzeit", "tijd", "hora",
	}
	endColumnNames     = []string{"intervalend", "end", "endtime", "enddatetime", "periodend", "hourending"}
	dateColumnNames    = []string{"startdate", "fromdate", "date", "readingdate", "readdate", "usagedate", "datum", "fecha"}
	periodColumnNames  = []string{"timeperiod", "period", "timerange"}
	channelColumnNames = []string{"register", "channel", "direction", "flowdirection", "consumptioncategory"}
	unitColumnNames    = []string{"unit", "units", "uom"}
	valueColumnNames   = []string{"value", "consumption", "usage", "energy", "volume", "import", "export", "verbrauch", "verbruik", "consumo", "consommation", "forbruk"}
)

// Words in the name of a column or a channel, or in a cell that describes its row.
var (
	endWords = strings.Fields("end ending until ende bis fin einde")

	importWords = strings.Fields("import imported offtake consumption bezug netzbezug afname levering")
	exportWords = strings.Fields(`export exported exports eksport exportacion exportada injection injected returned return feedin
		injectie injectee immessa immissione vertida vertido excedente excedentes surplus oddana`)
	// generationWords may mean export or gross generation, or depend on whose view the name takes.
	generationWords = strings.Fields(`generation generated production produced solar pv yield received delivered sold fed feed
		outflow reverse erzeugung erzeuger ertrag produktion opwek opwekking produzione generacion generada produksjon`)
	netWords = strings.Fields("net netto saldo")
	// derivedWords mark a quantity that overlaps with the grid's import or export.
	derivedWords = strings.Fields("calculated self device untracked battery solar")
	priceWords   = strings.Fields("cost costs price credit compensation revenue eur gbp usd aud chf kosten preis prijs")
	// attributeWords mark a column about export that is not its energy, and metadataWords any other such column.
	attributeWords = slices.Concat(priceWords, strings.Fields("rate factor capacity limit quality status flag id number mpan ean date time timestamp at reactive varh kvarh kvar kvah"))
	metadataWords  = slices.Concat(attributeWords, strings.Fields(`amount temperature temp humidity duration length interval no nmi serial postcode
		zip year month week weekday day hour minute offset voltage current co2 index row count latitude longitude`))

	electricityWords = strings.Fields("electricity electric electrical elec elektriciteit stroom strom electricite electricidad elettricita luce luz el power")
	gasWords         = strings.Fields("gas gaz aardgas erdgas m3 therm therms ccf ft3")
	waterWords       = strings.Fields("water wasser eau agua acqua vand vann vatten litres liters gal gallons")
	heatWords        = strings.Fields("heat warmte stadsverwarming warme fernwarme fjernvarme fjarrvarme")
	// homeWords mark a column that describes the home, such as has_solar or heating.
	homeWords = strings.Fields("has owns installed size kwp heat heating heater heizung heizart verwarming chauffage cooking boiler")
	// qualifierWords leave the commodity of a cell such as "Natural gas usage" unchanged.
	qualifierWords = strings.Fields("natural naturel naturale district cold drinking usage use consumption meter metering smart service supply verbruik verbrauch grid active energy day night")
	// commodityColumnNames name a column that gives each row's commodity.
	commodityColumnNames = strings.Fields(`type typ tipo commodity fuel fueltype service servicetype utility utilitytype product producttype
		medium energy energytype energie energietype energieart metertype usagetype category kind resource soort sparte fluide`)

	// volumeUnits and otherUnits are values of a unit column that are not electric energy.
	volumeUnits = strings.Fields("m3 m³ ft3 ft³ ccf therm therms l gal")
	otherUnits  = strings.Fields("kvarh varh kvah eur usd gbp")

	// unitPatterns is ordered so that "k Wh" is not read as Wh, nor "usage w/ losses, kWh" as W.
	unitPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?i)(k[ _]?w[ _]?h)(\PL|$)`),
		regexp.MustCompile(`(?i)(?:^|\PL)((m[ _]?)?w[ _]?h)(\PL|$)`),
		regexp.MustCompile(`(?i)(?:^|\PL)((k[ _]?)?w)([^\pL/]|$)`),
	}
	pricePattern     = regexp.MustCompile(`(?i)(/|per)[ _]?[km]wh`)
	camelCasePattern = regexp.MustCompile(`(\p{Ll})(\p{Lu}\p{Ll})`)
	// feedInPattern matches what means export: phrases, the register names 2.8.x and A-, and the stems of
	// German and Dutch compounds.
	feedInPattern = regexp.MustCompile(`(?i)(^|[ :(])(2\.8\.\d[ *)]|A- *[(\[])|(feed|fed)[- ]in\b|\bto[- ]grid|\pL*(ein(ge)?speis|r(ü|ue?)ck(ge)?(liefer|speis)|berschuss|terug(ge)?lever)\pL*`)
)

// words holds the words of a name.
type words []string

func splitWords(name string) words {
	name = feedInPattern.ReplaceAllString(strings.ReplaceAll(norm.NFC.String(name), "_", " "), " feedin ")
	return slices.Concat(csvfile.SplitWords(name), csvfile.SplitWords(camelCasePattern.ReplaceAllString(name, "$1 $2")))
}

func (w words) containsAny(lists ...[]string) bool {
	return slices.ContainsFunc(lists, func(list []string) bool {
		return slices.ContainsFunc(w, func(word string) bool { return slices.Contains(list, word) })
	})
}

// consistsOf reports whether w has a word of required, and otherwise only qualifiers.
func (w words) consistsOf(required ...[]string) bool {
	return w.containsAny(required...) && !slices.ContainsFunc(w, func(word string) bool {
		return !words{word}.containsAny(required...) && !slices.Contains(qualifierWords, word)
	})
}

// namesConsumption reports whether w says that a column is consumption, or says nothing but a unit.
func (w words) namesConsumption() bool {
	return w.containsAny(importWords, netWords, valueColumnNames, electricityWords, []string{"delivered", "verbraucher"}) ||
		w.consistsOf(strings.Fields("k m w h kw wh kwh mwh hh per half hour"))
}

func (w words) namesOtherCommodity() bool {
	return w.containsAny(gasWords) || w.consistsOf(waterWords, heatWords)
}

// getDirection returns the direction that w states, if it states exactly one.
func (w words) getDirection() direction {
	isImport, isExport := w.containsAny(importWords), w.containsAny(exportWords)
	switch {
	case isImport == isExport:
		return directionUnknown
	case isExport:
		return directionExport
	}
	return directionImport
}

// inferChannelDirection classifies a value of the channel column.
func inferChannelDirection(name string) direction {
	w := splitWords(name)
	switch d := w.getDirection(); {
	case w.containsAny(gasWords, priceWords):
		return directionIgnored
	case w.namesOtherCommodity(): // Water and heat may be electric circuits.
		return directionUnknown
	case w.consistsOf(electricityWords):
		return directionImport
	case d == directionImport && w.containsAny(derivedWords):
		return directionUnknown
	default:
		return d
	}
}

// inferUnit returns the unit in a column's name. A price per kWh has none.
func inferUnit(name string) unit {
	if pricePattern.MatchString(name) {
		return unit{}
	}
	for _, pattern := range unitPatterns {
		if match := pattern.FindStringSubmatch(name); match != nil {
			u, _ := parseUnit(strings.NewReplacer(" ", "", "_", "").Replace(match[1]))
			return u
		}
	}
	return unit{}
}
