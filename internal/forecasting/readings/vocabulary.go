package readings

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

// Normalized column names that need no option, in order of preference.
var (
	meterColumnNames = []string{
		"meterid", "lclid", "nmi", "mpan", "prm", "ean", "eancode", "meternumber", "meter", "householdid",
		"household", "homeid", "customerid", "customer", "id", "cups", "pod", "mprn",
	}
	startColumnNames = csvfile.StartNames
	timeColumnNames  = []string{"timestamp", "tstp", "datetime", "readingdatetime", "moment", "time", "zeitstempel", "zeit", "uhrzeit", "tijd", "hora"}
	endColumnNames   = []string{"intervalend", "end", "endtime", "enddatetime", "periodend", "hourending"}
	// These columns only state the length of an interval whose start another column has.
	untilColumnNames    = []string{"to", "totime", "until", "untiltime", "bis"}
	durationColumnNames = []string{"duration", "durationminutes", "durationmin", "intervallength", "intervalminutes"}
	secondsColumnNames  = []string{"durationseconds", "durations"}
	dateColumnNames     = []string{"startdate", "fromdate", "date", "readingdate", "readdate", "usagedate", "datum", "fecha"}
	periodColumnNames   = []string{"timeperiod", "period", "timerange"}
	channelColumnNames  = []string{"register", "channel", "direction", "flowdirection", "consumptioncategory"}
	unitColumnNames     = []string{"unit", "units", "uom"}
	valueColumnNames    = []string{"value", "consumption", "usage", "energy", "volume", "import", "export", "verbrauch", "verbruik", "consumo", "consommation", "forbruk"}
)

// Words in the name of a column or a channel, or in a cell that describes its row.
var (
	startWords = strings.Fields("start starting from begin beginning beginn von debut")
	endWords   = strings.Fields("end ending until ende bis fin einde")

	importWords = strings.Fields("import imported offtake consumption bezug netzbezug afname levering")
	exportWords = strings.Fields(`export exported exports eksport exportacion exportada injection injected returned return feedin
		injectie injectee immessa immissione vertida vertido excedente excedentes surplus oddana`)
	// generationWords may mean export or gross generation, or depend on whose view the name takes.
	generationWords = strings.Fields(`generation generated production produced solar pv yield received delivered sold fed feed
		outflow reverse erzeugung erzeuger ertrag produktion opwek opwekking produzione generacion generada produksjon`)
	netWords = strings.Fields("net netto saldo")
	// derivedWords mark a quantity that overlaps with the grid's import or export.
	derivedWords = strings.Fields("calculated self device untracked battery solar")
	// reactiveWords mark a channel that is no active energy, and measurementWords one that may be none.
	reactiveWords    = strings.Fields("reactive apparent var varh kvar kvarh vah kva kvah blind blindenergie blindarbeit blindleistung reactief reactiva reattiva")
	measurementWords = strings.Fields("demand max maximum minimum voltage current factor capacity limit")
	priceWords       = slices.Concat(currencyWords, strings.Fields("cost costs price credit compensation revenue kosten preis prijs"))
	currencyWords    = strings.Fields("eur gbp usd aud chf")
	// attributeWords mark a column about export that is not its energy, and metadataWords any other such column.
	// Only propertyWords do so beside a unit.
	propertyWords  = strings.Fields("factor capacity limit quality status flag")
	attributeWords = slices.Concat(priceWords, propertyWords, strings.Fields("rate id number mpan ean date time timestamp at reactive varh kvarh kvar kvah"))
	metadataWords  = slices.Concat(attributeWords, strings.Fields(`amount temperature temp humidity duration length interval no nmi serial postcode
		zip year month week weekday day hour minute offset voltage current co2 index row count latitude longitude`))

	electricityWords = strings.Fields("electricity electric electrical elec elektriciteit stroom strom electricite electricidad elettricita luce luz el power")
	gasNames         = strings.Fields("gas gaz aardgas erdgas gasverbrauch gasverbruik gaszahler gasmeter")
	gasWords         = slices.Concat(gasNames, strings.Fields("m3 therm therms ccf ft3"))
	waterWords       = strings.Fields("water wasser eau agua acqua vand vann vatten litres liters gal gallons")
	heatWords        = strings.Fields("heat warmte stadsverwarming warme fernwarme fjernvarme fjarrvarme")
	// homeWords mark a column that describes the home, such as has_solar or heating.
	homeWords = strings.Fields("has owns installed size kwp heat heating heater heizung heizart verwarming chauffage cooking boiler")
	// qualifierWords leave the commodity of a cell such as "Natural gas usage" unchanged.
	qualifierWords = strings.Fields("natural naturel naturale district cold drinking usage use consumption meter metering smart service supply verbruik verbrauch grid active energy day night")
	// consumptionWords say that a column is consumption, and neutralWords say nothing about its direction.
	consumptionWords = strings.Fields(`usage use used consumed load demand mains delivered purchased verbraucher verbrauch stromverbrauch energieverbrauch
		strombezug verbruik consumo consommation forbruk forbrug forbrukning kulutus zuzycie pobrana prelievo prelevata soutiree`)
	neutralWords = strings.Fields(`k m w h hr hrs kw wh whr whrs kwh kwhr kwhrs mwh hh per half hour hours hourly interval min minute minutes in of value values reading readings quantity amount
		volume total sum mean average avg active real grid meter metered home house household energy energie energia energi puissance leistung wirkleistung
		wirkenergie wirkarbeit vermogen potencia potenza activa attiva wert messwert menge valeur valor waarde`)
	// genericColumnNames may give a commodity or describe a home. supplyPointNames identify the meter of one commodity.
	genericColumnNames = strings.Fields("type typ tipo category kind soort")
	supplyPointNames   = strings.Fields("nmi mpan mprn prm ean cups pod")
	homeIDWords        = strings.Fields("home house household customer lclid")
	// commodityColumnNames name a column that gives each row's commodity.
	commodityColumnNames = strings.Fields(`type typ tipo commodity fuel fueltype service servicetype utility utilitytype product producttype
		medium energy energytype energie energietype energieart metertype usagetype category kind resource soort sparte fluide`)

	// volumeUnits and otherUnits are values of a unit column that are not electric energy.
	volumeUnits = strings.Fields("m3 m³ ft3 ft³ ccf therm therms l gal")
	otherUnits  = strings.Fields("kvarh varh kvah vah kvar var kva va v a hz eur usd gbp")

	// unitPatterns is ordered so that "k Wh" is not read as Wh, nor "usage w/ losses, kWh" as W.
	unitPatterns = []func() *regexp.Regexp{
		lazyregexp.Define(`(?i)(k[ _]?w[ _]?h)(\PL|$)`),
		lazyregexp.Define(`(?i)(?:^|\PL)((m[ _]?)?w[ _]?h)(\PL|$)`),
		lazyregexp.Define(`(?i)(?:^|\PL)((k[ _]?)?w)([^\pL/]|$)`),
	}
	// wattHourPattern matches the spellings of Wh, and otherProductPattern those of a power times another time or quantity.
	wattHourPattern     = lazyregexp.Define(`(?i)w[\p{Zs}\p{Pd}_.*·⋅∙•・×−]*(?:h|hrs?|hours?)(\PL|$)`)
	otherProductPattern = lazyregexp.Define(`(?i)(?:^|\PL)k?w(?: ?[*·⋅∙•×] ?\pL| ?[(\[]h[)\]]|[.-](?:s|sec|min|d)(?:\PL|$))`)
	// Beside a word of powerWordPattern, the hour of wattThenHourPattern may be the period of a power, as in "kW Hour Avg".
	wattThenHourPattern = lazyregexp.Define(`(?i)(?:^|\PL)k?w[\p{Zs}\p{Pd}_]+(?:hr|hour)(?:\PL|$)`)
	powerWordPattern    = lazyregexp.Define(`(?i)(?:^|\PL)(?:avg|average|mean|max|peak|demand|power|ending|beginning)(?:\PL|$)`)
	// wattHourPerHourPattern matches Wh/h, which is a mean power. Wh/hh is the energy of half an hour.
	wattHourPerHourPattern = lazyregexp.Define(`(?i)wh ?/ ?(?:h|hr|hour)(\PL|$)`)
	pricePattern           = lazyregexp.Define(`(?i)(/|per)[ _]?[km]wh`)
	camelCasePattern       = lazyregexp.Define(`(\p{Ll})(\p{Lu}\p{Ll})`)
	// feedInPattern matches what means export: phrases, the register names 2.8.x, A- and -A, and the stems of
	// German and Dutch compounds.
	feedInPattern = lazyregexp.Define(`(?i)(^|[ :(])(2\.8\.\d([ *)]|$)|([AEP][-−–]|[-−–][AEP])( *[(\[/]| +k?Wh?\b|\)))|(feed|fed)[- ]in\b|\bto[- ]grid|\pL*(ein(ge)?speis|r(ü|ue?)ck(ge)?(liefer|speis)|berschuss|terug(ge)?lever)\pL*`)
)

// words holds the words of a name.
type words []string

func splitWords(name string) words {
	name = feedInPattern().ReplaceAllString(strings.ReplaceAll(norm.NFC.String(name), "_", " "), " feedin ")
	return slices.Concat(csvfile.SplitWords(name), csvfile.SplitWords(camelCasePattern().ReplaceAllString(name, "$1 $2")))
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

// namesConsumption reports whether name says that a column is consumption, or has no word that may say otherwise.
func namesConsumption(name string) bool {
	isUnknown := func(word string) bool {
		return strings.Trim(word, "0123456789") != "" && !words{strings.Trim(word, "0123456789")}.containsAny(neutralWords, electricityWords, netWords)
	}
	return splitWords(name).containsAny(importWords, consumptionWords) || strings.Contains(name, "+") ||
		!slices.ContainsFunc(csvfile.SplitWords(camelCasePattern().ReplaceAllString(name, "$1 $2")), isUnknown)
}

// namesAttribute reports whether a column is no energy. A word such as "rate" does not say so beside a unit, or if
// valueWords, the name of a column of energy, has it too.
func namesAttribute(name string, valueWords words) bool {
	w := splitWords(name)
	return pricePattern().MatchString(name) || w.containsAny(propertyWords, reactiveWords) || inferUnit(name).scale == 0 &&
		slices.ContainsFunc(w, func(word string) bool {
			return slices.Contains(attributeWords, word) && !slices.Contains(valueWords, word)
		})
}

// mayNameExportOrPrice reports whether name has a word of each, but no currency or rate that decides for the price.
func mayNameExportOrPrice(name string) bool {
	w := splitWords(name)
	return w.containsAny(exportWords) && w.containsAny(priceWords) && !w.containsAny(currencyWords) && !pricePattern().MatchString(name) &&
		!strings.ContainsFunc(name, func(r rune) bool { return unicode.Is(unicode.Sc, r) })
}

// namesGeneration reports whether w has a word of generation and states no direction.
func (w words) namesGeneration() bool {
	return w.getDirection() == directionUnknown && w.containsAny(generationWords) && !w.containsAny([]string{"delivered"})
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
	case w.containsAny(gasWords, priceWords, reactiveWords):
		return directionIgnored
	case w.containsAny(measurementWords), w.namesOtherCommodity(): // Water and heat may be electric circuits.
		return directionUnknown
	case w.consistsOf(electricityWords):
		return directionImport
	case d == directionImport && w.containsAny(derivedWords):
		return directionUnknown
	default:
		return d
	}
}

// extendsName reports whether name has all the words of base and more, as "Import L1" has for "Import".
func extendsName(name, base string) bool {
	return normalizeChannelName(name) != normalizeChannelName(base) &&
		!slices.ContainsFunc(csvfile.SplitWords(base), func(word string) bool { return !slices.Contains(splitWords(name), word) })
}

// mayIncludeChannel reports whether one of two channels is named as a net value, or as a total of the other.
func mayIncludeChannel(name, other string, isSameDirection bool) bool {
	if normalizeChannelName(name) == normalizeChannelName(other) {
		return false
	}
	return splitWords(name).containsAny(netWords) != splitWords(other).containsAny(netWords) ||
		isSameDirection && csvfile.NamesTotal(name) != csvfile.NamesTotal(other)
}

// normalizeUnits replaces the spellings of Wh and W in name.
func normalizeUnits(name string) string {
	return wattHourPerHourPattern().ReplaceAllString(wattHourPattern().ReplaceAllString(name, "Wh$1"), "W$1")
}

// hasAmbiguousUnit reports whether name states an energy or a power, but not which.
func hasAmbiguousUnit(name string) bool {
	return wattThenHourPattern().MatchString(name) && powerWordPattern().MatchString(name)
}

// inferUnit returns the unit in a column's name. A price per kWh has none.
func inferUnit(name string) unit {
	if hasAmbiguousUnit(name) {
		return unit{}
	}
	if name = normalizeUnits(name); pricePattern().MatchString(name) || otherProductPattern().MatchString(name) {
		return unit{}
	}
	for _, getPattern := range unitPatterns {
		if match := getPattern().FindStringSubmatch(name); match != nil {
			u, _ := parseUnit(strings.NewReplacer(" ", "", "_", "").Replace(match[1]))
			return u
		}
	}
	return unit{}
}
