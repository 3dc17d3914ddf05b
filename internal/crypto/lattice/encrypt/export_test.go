package encrypt

// GenerateEphemeral skips the header hash, which is most of the cost of NewEphemeral.
var GenerateEphemeral = generateEphemeral
