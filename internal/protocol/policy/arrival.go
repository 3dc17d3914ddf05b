package policy

// ShardRosterLimit is the most meters that one shard admits to a round. It bounds a replica's memory and its log.
const ShardRosterLimit = 1_200_000
